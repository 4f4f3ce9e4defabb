use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::time::{Instant, SystemTime};
use std::{fs, thread};

use object_store::RetryConfig;

use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::*;

fn settings(endpoint: &str) -> AmazonS3Builder {
    let settings = AmazonS3Builder::new().with_bucket_name("bucket").with_endpoint(endpoint);
    let settings = settings.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    settings.with_access_key_id("dummy").with_secret_access_key("dummy")
}

/// A service on loopback. From the head of each request, in lower case, `answer` gives a status and an error's code.
fn service(answer: fn(&str) -> (&'static str, &'static str)) -> AmazonS3Builder {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten().map(BufReader::new) {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).unwrap() > 0 {}
            let head = head.to_lowercase();
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            stream.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
            let (status, code) = answer(&head);
            let body = if code.is_empty() { String::new() } else { format!("<Error><Code>{code}</Code></Error>") };
            let headers = format!("ETag: \"1\"\r\nConnection: close\r\nContent-Length: {}", body.len());
            _ = write!(stream.get_mut(), "HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}");
        }
    });
    settings(&endpoint).with_allow_http(true)
}

fn bucket(settings: AmazonS3Builder) -> Store {
    Store::bucket(settings, "").unwrap()
}

#[track_caller]
fn assert_says<T: std::fmt::Debug>(outcome: io::Result<T>, advice: &str) {
    let error = outcome.unwrap_err();
    assert!(error.to_string().contains(advice) && error.kind() != io::ErrorKind::NotFound, "{advice}: {error}");
}

#[test]
fn an_objects_start_is_read_however_short_the_object_is() {
    let store = Store::in_memory();
    for (whole, start) in [(&b"abcdef"[..], &b"abcd"[..]), (b"ab", b"ab"), (b"", b"")] {
        store.put("object", whole.into()).unwrap();
        assert_eq!(store.get_start("object", 4).unwrap().unwrap(), start);
    }
    assert_eq!(store.get_start("absent", 4).unwrap(), None);
}

#[test]
fn a_plain_endpoint_is_refused_with_the_setting_that_allows_it() {
    assert_says(Store::bucket(settings("http://127.0.0.1:1"), ""), "AWS_ALLOW_HTTP=true");
    assert!(Store::bucket(settings("http://127.0.0.1:1").with_allow_http(true), "").is_ok());
    assert_says(Store::bucket(settings("127.0.0.1:1"), ""), "AWS_ENDPOINT");
    let misspelt = service(|_| ("200 OK", "")).with_config(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), "no");
    assert_says(bucket(misspelt).get("object"), "AWS_ALLOW_HTTP=true");
}

#[test]
fn each_refusal_names_the_setting_that_cures_it() {
    let hangs_up = TcpListener::bind("127.0.0.1:0").unwrap();
    let dead = settings(&format!("http://{}", hangs_up.local_addr().unwrap())).with_allow_http(true);
    thread::spawn(move || hangs_up.incoming().for_each(drop));
    for (settings, advice) in [
        (service(|_| ("404 Not Found", "NoSuchBucket")), "no such bucket"),
        (service(|_| ("403 Forbidden", "SignatureDoesNotMatch")), "AWS_SECRET_ACCESS_KEY"),
        (service(|_| ("400 Bad Request", "ExpiredToken")), "AWS_SESSION_TOKEN"),
        (service(|_| ("400 Bad Request", "AuthorizationHeaderMalformed")), "set AWS_REGION"),
        (service(|_| ("301 Moved Permanently", "PermanentRedirect")), "set AWS_REGION"),
        (dead, "AWS_ENDPOINT"),
    ] {
        let store = bucket(settings);
        assert_says(store.get("object"), advice);
        assert_says(store.list(""), advice);
        assert_says(store.put("object", Vec::new()), advice);
        assert_says(store.remove("object"), advice);
    }
    assert_eq!(bucket(service(|_| ("404 Not Found", "NoSuchKey"))).get("object").unwrap(), None);
}

#[test]
fn a_service_that_lacks_bulk_deletion_needs_no_setting() {
    let lacks_it = |head: &str| {
        if head.starts_with("delete /bucket/object ") {
            ("204 No Content", "")
        } else {
            ("501 Not Implemented", "NotImplemented")
        }
    };
    bucket(service(lacks_it)).remove("object").unwrap();
}

#[test]
fn a_service_that_lacks_conditional_writes_is_used_once_the_setting_says_so() {
    let settings = service(|head| match head {
        _ if head.contains("if-none-match") => ("501 Not Implemented", "NotImplemented"),
        _ if head.starts_with("put") => ("200 OK", ""),
        _ => ("404 Not Found", "NoSuchKey"),
    });
    assert_says(bucket(settings.clone()).claim(Duration::ZERO), "AWS_CONDITIONAL_PUT=disabled");
    let store = bucket(settings.with_config(AmazonS3ConfigKey::ConditionalPut, "disabled"));
    store.claim(Duration::ZERO).unwrap().put("object", Vec::new()).unwrap();
}

/// With no time between renewals, the second takes over at once, and the first finds that out at its next write.
fn has_one_writer(store: &Store) {
    let first = store.clone().claim(Duration::ZERO).unwrap().within("folder");
    first.put("object", b"first".into()).unwrap();
    let stale = store.get_versioned("writer").unwrap().map(|(_, version)| version);
    let second = store.clone().claim(Duration::ZERO).unwrap().within("folder");
    for write in [first.put("object", Vec::new()), first.remove("object"), first.rename("object", "other")] {
        assert_says(write, "another archive");
    }
    assert_eq!(second.get("object").unwrap().unwrap(), b"first");
    second.put("object", b"second".into()).unwrap();
    assert_eq!([stale, None].map(|version| store.put_if("writer", Vec::new(), version).unwrap()), [false; 2]);
}

#[test]
fn a_writer_that_has_been_displaced_changes_nothing() {
    has_one_writer(&Store::in_memory());
}

#[test]
#[ignore = "needs an S3 server: .ci/run starts one, and sets QUILLMARK_TEST_BUCKET and the AWS variables"]
fn a_writer_that_has_been_displaced_in_an_s3_bucket_changes_nothing() {
    let name = std::env::var("QUILLMARK_TEST_BUCKET").unwrap();
    has_one_writer(&Store::s3(&name, &format!("writers/{}", rand::random::<u64>())).unwrap());
    assert_says(Store::s3("absent", "").unwrap().get("object"), "no such bucket");
}

#[test]
fn a_bucket_is_not_taken_from_a_writer_that_is_at_work() {
    let store = Store::in_memory();
    let first = store.clone().claim(Duration::ZERO).unwrap();
    let second = thread::spawn(move || store.claim(Duration::from_millis(500)));
    while !second.is_finished() {
        first.put("object", Vec::new()).unwrap();
        thread::sleep(Duration::from_millis(1));
    }
    assert_says(second.join().unwrap(), "another archive");
}

/// Its deletes take ten minutes, as one does that the library retries.
#[test]
fn a_slow_write_keeps_the_lease_and_is_dropped_once_that_is_lost() {
    let slow = ThrottleConfig { wait_delete_per_call: Duration::from_mins(10), ..ThrottleConfig::default() };
    let objects = Arc::new(ThrottledStore::new(InMemory::new(), slow));
    let store = Store { objects, medium: Medium::Bucket { has_conditions: true }, lease: None };
    let first = store.clone().claim(Duration::from_millis(10)).unwrap();
    first.put("object", b"kept".into()).unwrap();
    let removal = thread::spawn(move || first.remove("object"));
    let (mut renewals, give_up) = (BTreeSet::new(), Instant::now() + Duration::from_secs(60));
    while renewals.len() < 5 {
        assert!(Instant::now() < give_up, "the lease is not renewed");
        renewals.insert(store.get("writer").unwrap());
        thread::sleep(Duration::from_millis(10));
    }
    store.put("writer", b"a rival".into()).unwrap();
    assert_says(removal.join().unwrap(), "another archive");
    assert_eq!(store.get("object").unwrap().unwrap(), b"kept");
}

#[test]
fn a_folder_has_one_writer_which_deletes_the_drafts_of_those_that_were_killed() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Store::folder(folder.path().into()).unwrap();
    let [draft, others @ ..] = ["proofs/a#1", "proofs/a", "notes#one"].map(|name| folder.path().join(name));
    fs::create_dir(folder.path().join("proofs")).unwrap();
    for file in others.iter().chain([&draft]) {
        fs::File::create(file).unwrap().set_modified(SystemTime::now() - Duration::from_secs(1)).unwrap();
    }
    let first = open().claim(Duration::ZERO).unwrap().within("proofs");
    assert_says(open().claim(Duration::ZERO), "another archive");
    let give_up = Instant::now() + Duration::from_secs(60);
    while draft.exists() {
        assert!(Instant::now() < give_up, "the draft stays");
        thread::sleep(Duration::from_millis(10));
    }
    assert!(others.iter().all(|file| file.exists()));
    drop(first);
    open().claim(Duration::ZERO).unwrap();
}

#[test]
fn a_folder_that_has_gone_is_not_taken_for_an_empty_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store");
    fs::create_dir(&path).unwrap();
    let store = Store::folder(path.clone()).unwrap();
    store.put("object", Vec::new()).unwrap();
    fs::rename(&path, folder.path().join("unmounted")).unwrap();
    fs::create_dir(&path).unwrap();
    assert_says(store.get("object"), "unmounted");
    assert_says(store.has("object"), "unmounted");
    assert_says(store.list(""), "unmounted");
    assert_says(store.remove("object"), "unmounted");
    assert_says(store.rename("object", "other"), "unmounted");
}
