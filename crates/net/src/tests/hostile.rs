//! What strangers, or one listed peer, can take of a shell's memory, time and sockets.

use std::sync::mpsc::{Sender, channel};

use qm_market::Limits;
use qm_matching::Shape;
use qm_protocol::{Admission, ArchiveId, Blueprint, Keyring, Kind, Recipient, ValidatorId, Venue};

use super::*;
use crate::link::Lane;
use crate::links::Links;
use crate::pass::PassKey;
use crate::threads::CallersThreads;

const MB: usize = 1 << 20;

fn frame(message: &Message) -> Vec<u8> {
    encode(&encode(message))
}

async fn write(stream: &mut Stream, bytes: &[u8]) -> std::io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

/// Returns once the core has done all that it was told before. Reports meanwhile are dropped.
async fn settle(shell: &mut Shell<Note>) {
    act(shell, Action::Report(Note::Saw(Box::new(Event::Tick)))).await;
    while !matches!(next(shell).await, Event::Tick) {}
}

/// The core does nothing more until what this gives is dropped.
async fn hold_up(shell: &mut Shell<Note>) -> Sender<()> {
    settle(shell).await;
    let (release, wait) = channel();
    shell.notes().send(Note::Wait(wait)).await.unwrap();
    release
}

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
}

fn tiny_venue() -> Venue {
    let blueprint = Blueprint::new(Limits::default(), Shape::for_peak(4, 2, 32, 2).unwrap(), qm_proof::Params::toy());
    Venue::new(blueprint.found(&Keyring::new(&[1; 32]))).unwrap()
}

/// Neither frame is a message, so a receiver that decoded one would end the link.
#[tokio::test]
async fn a_kind_or_a_length_that_the_sender_may_not_send_is_never_decoded() {
    let venue = tiny_venue();
    let (relay, mut node) = (Party::new(1), Party::new(2));
    node.settings.admission = Admission::new(&venue, Recipient::Node);
    let mut shell = node.start(&[(&relay, false)]);
    settle(&mut shell).await;
    for (key, most) in [(relay.settings.identity.clone(), 64 * MB), (SigningKey::from_seed(&[9; 32]), 16 * MB)] {
        let mut stream = node.raw_call_as(key).await.unwrap();
        let sender = connected(&mut shell).await;
        for (start, kind, length) in
            [([21, 0], Kind::Recalled, 100), ([21, 0], Kind::Recalled, most), ([2, 0], Kind::Batch, MB)]
        {
            assert_eq!(Kind::of(&start), Some(kind));
            write(&mut stream, &encode(&[&start[..], &vec![5; length - 2]].concat())).await.unwrap();
        }
        write(&mut stream, &frame(&small(1))).await.unwrap();
        assert_eq!(message(&mut shell).await, small(1));
        drop(stream);
        assert!(matches!(next(&mut shell).await, Event::Disconnected(peer) if peer == sender));
    }
}

/// It is the server that calls, with the watch on its archives.
#[tokio::test]
async fn an_archive_that_is_called_cannot_have_its_caller_decode_what_it_did_not_ask_for() {
    let (mut archive, mut watch) = (Party::new(1), Party::new(2));
    archive.peer = Peer::Archive(ArchiveId(0));
    watch.settings = Settings::new(watch.settings.identity, &tiny_venue(), Recipient::Watch);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    archive.endpoint.address = listener.local_addr().unwrap().to_string();
    let mut shell = watch.start(&[(&archive, true)]);
    let tls = Tls::new(archive.settings.identity).unwrap();
    let (mut stream, _) = tls.accept(listener.accept().await.unwrap().0).await.unwrap();
    stream.read_exact(&mut [0; 41]).await.unwrap();
    write(&mut stream, &encode(&1u64)).await.unwrap();
    connected(&mut shell).await;
    for (start, length) in [([21u8, 0], 100), ([21, 1], 100), ([21, 2], MB), ([21, 0], 16 * MB)] {
        write(&mut stream, &encode(&[&start[..], &vec![5; length - 2]].concat())).await.unwrap();
    }
    let progress = Message::FromArchive(qm_protocol::FromArchive::Progress(Default::default()));
    write(&mut stream, &frame(&progress)).await.unwrap();
    assert_eq!(message(&mut shell).await, progress);
}

/// That kind is the one that swells most, and no server asks for it.
#[test]
fn no_server_takes_an_archives_answer_to_a_client_from_anybody() {
    let (venue, node) = (tiny_venue(), Peer::Node(qm_primitives::NodeId::new(0).unwrap()));
    let listed = [node, Peer::Validator(ValidatorId(0)), Peer::Relay(RelayId(0)), Peer::Archive(ArchiveId(0))];
    for server in [Recipient::Node, Recipient::Validator, Recipient::Relay, Recipient::Archive, Recipient::Watch] {
        for from in listed.into_iter().chain([Peer::Guest(1)]) {
            assert_eq!(Admission::new(&venue, server).longest(from, Kind::Recalled), 0, "{server:?} from {from}");
        }
    }
}

#[test]
fn strangers_at_a_few_addresses_cannot_hold_the_guests_places_against_another() {
    let mut settings = Party::new(1).settings;
    settings.bounds.guests = 8;
    let links = Links::new(settings, drop).unwrap();
    let call = |host: u8| {
        let admitted = links.admit(SigningKey::from_seed(&[9; 32]).public(), Some([10, 0, 0, host].into()), false);
        admitted.ok()
    };
    let flood = || (0..100).filter_map(|nth| call(nth % 2)).count();
    assert_eq!(flood(), 8);
    let honest = [2, 2, 3].map(|host| call(host).expect("strangers keep a newcomer out"));
    assert_eq!((flood(), links.meter.guests.get()), (0, 8));
    assert!(honest.iter().all(|link| !link.ended.is_cancelled()));
    links.end(&honest[0], &crate::frame::LinkError::Closed);
    assert_eq!((flood(), links.meter.guests.get()), (1, 8));
}

#[test]
fn guests_second_connections_leave_files_for_listed_peers() {
    let mut settings = Party::new(1).settings;
    settings.bounds = settings.bounds.within(256);
    let (handshakes, links) = (settings.bounds.handshakes, Links::new(settings, drop).unwrap());
    let call = |two_lanes| links.admit(SigningKey::from_seed(&[9; 32]).public(), Some([10, 0, 0, 1].into()), two_lanes);
    let [double, single] = [true, false].map(|two_lanes| (0..256).filter(|_| call(two_lanes).is_ok()).count());
    assert!(double > 0 && handshakes + 2 * double + single < 256 - 32, "guests take every file");
}

/// `callers.rs` shows that calls from such an address outlast any flood from elsewhere.
#[tokio::test]
async fn a_peer_that_is_listed_by_name_has_its_address_known_before_it_calls() {
    let (links, mut peer) = (Links::new(Party::new(1).settings, drop).unwrap(), Party::new(2));
    peer.endpoint.address = "localhost:1".into();
    links.know(peer.peer, peer.endpoint, false);
    let address = tokio::net::lookup_host("localhost:1").await.unwrap().next().unwrap().ip();
    until(|| links.is_home(address)).await;
}

/// A known issue: nothing tells guests at one address apart, and each keeps its place while it sends heartbeats.
#[tokio::test]
#[should_panic(expected = "idle strangers keep a newcomer out")]
async fn strangers_who_say_nothing_cannot_take_every_guests_place() {
    let mut host = Party::new(1);
    host.settings.bounds.guests = 4;
    let mut shell = host.start(&[]);
    let mut strangers = Vec::new();
    for _ in 0..4 {
        strangers.push(host.raw_call().await.unwrap());
        connected(&mut shell).await;
    }
    for stream in &mut strangers {
        _ = write(stream, &crate::frame::HEARTBEAT).await;
    }
    let newcomer = host.raw_call_as(SigningKey::from_seed(&[9; 32])).await;
    assert!(newcomer.is_ok(), "idle strangers keep a newcomer out");
}

#[tokio::test]
async fn strangers_in_every_guests_place_keep_no_named_archive_out() {
    let (mut host, archive) = (Party::new(1), SigningKey::from_seed(&[9; 32]));
    host.settings.bounds.guests = 4;
    host.settings.archives = vec![qm_protocol::Endpoint { key: archive.public(), address: "127.0.0.1:1".into() }];
    let (mut shell, mut strangers) = (host.start(&[]), Vec::new());
    for _ in 0..4 {
        strangers.push(host.raw_call().await.unwrap());
        connected(&mut shell).await;
    }
    let _link = host.raw_call_as(archive).await.expect("strangers keep the archive out");
    assert_eq!(connected(&mut shell).await, Peer::Archive(qm_protocol::ArchiveId(0)));
}

/// `cli/tests/hostile` allows a stranger's frame 16 times its length.
#[test]
fn a_certificate_that_is_taken_needs_little_more_memory_than_its_length() {
    use qm_protocol::{Bulletin, Certificate, Halt, Header};
    let (parent, block) = Default::default();
    let bulletins = vec![Bulletin::Halted(Halt { void_from: Slot(0) }); 50_000];
    let header = Header {
        height: 1,
        time: Time(0),
        set_back: Default::default(),
        seals: 0,
        parent,
        block,
        bulletins,
        checkpoint: None,
    };
    let bytes = encode(&Message::Missed(Certificate { header, signatures: Vec::new() }));
    let longest = Admission::new(&tiny_venue(), Recipient::Node).longest(Peer::Validator(ValidatorId(0)), Kind::Missed);
    if let (true, Ok(Message::Missed(taken))) = (bytes.len() <= longest, crate::frame::decode(Kind::Missed, &bytes)) {
        let times = size_of_val(&taken.header.bulletins[..]) / bytes.len();
        assert!(times <= 16, "it takes {times} times its length");
    }
}

#[test]
fn a_node_of_a_tiny_venue_takes_no_message_of_the_greatest_length() {
    let (node, validator) = (Peer::Node(qm_primitives::NodeId::new(0).unwrap()), Peer::Validator(ValidatorId(0)));
    let admission = Admission::new(&tiny_venue(), Recipient::Node);
    let paths = [(validator, Kind::Snapshot), (node, Kind::Work), (node, Kind::Fetched)].into_iter();
    let unbounded = paths.filter(|&(from, kind)| admission.longest(from, kind) == qm_protocol::LONGEST_MESSAGE_BYTES);
    let unbounded = Vec::from_iter(unbounded.map(|(_, kind)| kind));
    assert!(unbounded.is_empty(), "{unbounded:?} may be as long as any frame");
}

#[tokio::test]
async fn guests_that_never_read_hold_one_budget_between_them() {
    let host = Party::new(1);
    let mut shell = host.start(&[]);
    settle(&mut shell).await;
    let (mut deaf, mut guests) = (Vec::new(), Vec::new());
    for _ in 0..32 {
        deaf.push(host.raw_call().await.unwrap());
        guests.push(connected(&mut shell).await);
    }
    // No one of them is over its own limit.
    act(&shell, Action::Send(guests, bulky(48 * MB))).await;
    settle(&mut shell).await;
    assert!(host.settings.meter.guests.get() as usize * 48 * MB <= Bounds::default().all_guests_bytes);
}

/// Failed runs or a backlog of proofs make a checkpoint this long at 40,000 traders, and blocks follow it at once.
#[tokio::test]
async fn a_guest_keeps_its_link_while_a_long_checkpoint_is_on_its_way() {
    let host = Party::new(1);
    let mut shell = host.start(&[]);
    settle(&mut shell).await;
    let _slow = host.raw_call().await.unwrap();
    let guest = connected(&mut shell).await;
    act(&shell, Action::Send(vec![guest], bulky(80 * MB))).await;
    act(&shell, Action::Send(vec![guest], small(1))).await;
    settle(&mut shell).await;
    assert_eq!(host.settings.meter.guests.get(), 1);
}

#[tokio::test]
async fn guests_that_never_finish_their_frames_hold_one_budget_and_keep_nobody_waiting() {
    let mut host = Party::new(1);
    host.settings.bounds.all_guests_bytes = 8 * MB;
    let mut shell = host.start(&[]);
    settle(&mut shell).await;
    let (whole, mut dawdlers) = (frame(&bulky(3 * MB)), Vec::new());
    for _ in 0..8 {
        let mut stream = host.raw_call().await.unwrap();
        _ = write(&mut stream, &whole[..2 * MB]).await;
        dawdlers.push(stream);
    }
    // They go on sending, so it is not for silence that they are dropped.
    for byte in whole[2 * MB..].iter().take(1000) {
        if host.settings.meter.guests.get() <= 4 {
            break;
        }
        for stream in &mut dawdlers {
            _ = write(stream, &[*byte]).await;
        }
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    assert!(host.settings.meter.guests.get() <= 4);
    let mut honest = host.raw_call().await.unwrap();
    write(&mut honest, &whole).await.unwrap();
    while !matches!(next(&mut shell).await, Event::Message(..)) {}
}

#[tokio::test]
async fn a_listed_peers_message_passes_all_that_guests_have_waiting() {
    const GUESTS: usize = 40;
    let ([_, b], [sender, mut receiver]) = pair().await;
    let mut flooders = Vec::new();
    for _ in 0..GUESTS {
        flooders.push(b.raw_call().await.unwrap());
        connected(&mut receiver).await;
    }
    let release = hold_up(&mut receiver).await;
    let received = std::cell::Cell::new(0);
    let has_received = |count: usize| {
        let traffic = b.settings.meter.take_traffic();
        received.set(received.get() + traffic.values().map(|traffic| traffic.messages_in).sum::<u64>());
        received.get() >= count as u64
    };
    for stream in &mut flooders {
        write(stream, &frame(&bulky(1)).repeat(8)).await.unwrap();
    }
    until(|| has_received(8 * GUESTS)).await;
    // The first is in the inbox once the second is counted.
    for _ in 0..2 {
        act(&sender, Action::Send(vec![b.peer], bulky(2))).await;
    }
    until(|| has_received(8 * GUESTS + 2)).await;
    drop(release);
    let mut ahead = 0;
    while !matches!(next(&mut receiver).await, Event::Message(Peer::Relay(_), _)) {
        ahead += 1;
    }
    assert!(ahead <= GUESTS, "{ahead} went first");
}

#[tokio::test]
async fn nobody_can_fill_a_busy_cores_inbox_by_calling_again_and_again() {
    let (peer, mut host) = (Party::new(1), Party::new(2));
    host.settings.bounds.guests = 4;
    let mut shell = host.start(&[(&peer, false)]);
    let _release = hold_up(&mut shell).await;
    for key in [SigningKey::from_seed(&[9; 32]), peer.settings.identity.clone()] {
        let mut links = 0;
        for _ in 0..200 {
            links += usize::from(host.raw_call_as(key.clone()).await.is_ok());
        }
        assert!((1..100).contains(&links), "{links} links were made");
    }
}

#[tokio::test]
async fn idle_connections_make_way_for_a_listed_peer() {
    let (peer, mut host) = (Party::new(1), Party::new(2));
    host.settings.bounds = Bounds { guests: 8, handshakes: 32, ..Bounds::default() };
    let mut shell = host.start(&[(&peer, false)]);
    let (began, mut idle) = (std::time::Instant::now(), Vec::new());
    for _ in 0..100 {
        idle.push(TcpStream::connect(&host.endpoint.address).await.unwrap());
    }
    let _caller = peer.start(&[(&host, true)]);
    assert_eq!(connected(&mut shell).await, peer.peer);
    for oldest in &mut idle[..60] {
        assert!(matches!(oldest.read(&mut [0]).await, Ok(0) | Err(_)));
    }
    assert!(began.elapsed() < crate::connect::PATIENCE, "the idle ones had to time out first");
}

/// Makes 200 calls that each say something, and returns once the host has closed the middle hundred.
async fn flood_of_calls(host: &Party, from: impl Fn(u8) -> [u8; 4], says: impl Fn(u8) -> Vec<u8>) -> Vec<TcpStream> {
    with_the_middle_closed(many_calls(host, from, says).await).await
}

async fn many_calls(host: &Party, from: impl Fn(u8) -> [u8; 4], says: impl Fn(u8) -> Vec<u8>) -> Vec<TcpStream> {
    let mut calls = Vec::new();
    for nth in 0..200 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind((from(nth), 0).into()).unwrap();
        calls.push(socket.connect(host.endpoint.address.parse().unwrap()).await.unwrap());
        _ = calls[usize::from(nth)].write_all(&says(nth)).await;
    }
    calls
}

async fn with_the_middle_closed(mut calls: Vec<TcpStream>) -> Vec<TcpStream> {
    let closed = async {
        for call in &mut calls[50..150] {
            assert!(matches!(call.read(&mut [0]).await, Ok(0) | Err(_)));
        }
    };
    tokio::time::timeout(crate::connect::PATIENCE / 2, closed).await.expect("the host does not keep up");
    calls
}

/// Only the peer's first call is put through, and the host's answer to it is on its way all through the flood.
async fn assert_a_handshake_outlasts(listed_at: &str, from: fn(u8) -> [u8; 4], says: impl Fn(u8, &[u8]) -> Vec<u8>) {
    let (mut peer, mut host) = (Party::new(1), Party::new(2));
    host.settings.bounds = Bounds { guests: 0, handshakes: 8, ..Bounds::default() };
    let path = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    peer.settings.via.insert(host.endpoint.address.clone(), path.local_addr().unwrap().to_string());
    peer.endpoint.address = listed_at.into();
    let mut shell = host.start(&[(&peer, false)]);
    settle(&mut shell).await;
    let _caller = peer.start(&[(&host, true)]);
    let (mut near, mut far) =
        (path.accept().await.unwrap().0, TcpStream::connect(&host.endpoint.address).await.unwrap());
    let mut overheard = [0; crate::pass::PASS_BYTES];
    near.read_exact(&mut overheard).await.unwrap();
    far.write_all(&overheard).await.unwrap();
    let ((mut from_far, mut to_far), (mut from_near, mut to_near)) = (far.split(), near.split());
    let answer = async {
        from_far.peek(&mut [0]).await.unwrap();
        let _flood = flood_of_calls(&host, from, |nth| says(nth, &overheard)).await;
        tokio::io::copy(&mut from_far, &mut to_near).await
    };
    tokio::select! {
        linked = connected(&mut shell) => assert_eq!(linked, peer.peer),
        _ = answer => panic!("a flood ends the peer's handshake"),
        _ = tokio::io::copy(&mut from_near, &mut to_far) => panic!("a flood ends the peer's handshake"),
    }
}

/// Nothing, the start of a handshake, the start of a pass, or a false one.
fn anything(nth: u8) -> Vec<u8> {
    [&[][..], &[0x16, 3, 1], b"Q", &[b'Q'; crate::pass::PASS_BYTES]][usize::from(nth % 4)].to_vec()
}

#[tokio::test]
async fn a_listed_peers_handshake_outlasts_a_flood_from_its_own_address() {
    assert_a_handshake_outlasts("127.0.0.1:1", |_| [127, 0, 0, 1], |nth, _| anything(nth)).await;
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn the_first_handshakes_of_a_peer_that_calls_from_an_unlisted_address_outlast_a_flood_from_many() {
    assert_a_handshake_outlasts("10.0.0.1:1", |nth| [127, 1, nth, 1], |nth, _| anything(nth)).await;
}

#[tokio::test]
async fn whoever_has_overheard_a_peers_passes_cannot_end_its_handshake_with_them() {
    let (peer, host) = (Party::new(1), Party::new(2));
    let key = PassKey::new(&VENUE, &peer.settings.identity, &host.endpoint.key, &peer.endpoint.key).unwrap();
    let says = |nth: u8, latest: &[u8]| match nth % 2 {
        0 => key.issue(Time(nth.into())).to_vec(),
        _ => latest.to_vec(),
    };
    assert_a_handshake_outlasts("127.0.0.1:1", |_| [127, 0, 0, 1], says).await;
}

/// The threads that do strangers' handshakes are held up for good, as if by a flood of those.
#[tokio::test]
async fn a_listed_peer_waits_for_no_strangers_handshake_and_no_other_peers() {
    let (peer, mut host, corrupt) = (Party::new(1), Party::new(2), Party::new(3));
    host.settings.bounds = Bounds { guests: 0, handshakes: 8, ..Bounds::default() };
    let threads: &CallersThreads = Box::leak(Box::new(CallersThreads::start().unwrap()));
    let mut _releases = Vec::new();
    for _ in 0..threads.handshakes.metrics().num_workers() {
        let ((release, wait), (has_begun, begun)) = (channel::<()>(), channel());
        threads.handshakes.spawn(async move { has_begun.send(()).map(|()| wait.recv()) });
        _releases.push(begun.recv().map(|()| release));
    }
    let links = Links::new(host.settings.clone(), drop).unwrap();
    [&peer, &corrupt].into_iter().for_each(|it| links.know(it.peer, it.endpoint.clone(), false));
    let listener = crate::connect::bind(&threads.door, &host.endpoint.address).unwrap();
    threads.door.spawn(crate::door::keep_answering(links.clone(), threads, listener));
    let key = PassKey::new(&VENUE, &corrupt.settings.identity, &host.endpoint.key, &corrupt.endpoint.key).unwrap();
    let _strangers = flood_of_calls(&host, |_| [127, 0, 0, 1], |_| vec![0x16]).await;
    let later_than_any = |nth| key.issue(Time(u64::MAX - u64::from(u8::MAX - nth))).to_vec();
    let passes = many_calls(&host, |_| [127, 0, 0, 1], later_than_any).await;
    // A pass that later ones have overtaken gets a stranger's place, and here only more strangers can take that from it.
    let _more_strangers = many_calls(&host, |_| [127, 0, 0, 1], |_| vec![0x16]).await;
    let _passes = with_the_middle_closed(passes).await;
    let _caller = peer.start(&[(&host, true)]);
    until(|| links.link_to(peer.peer).is_some()).await;
}

#[tokio::test(start_paused = true)]
async fn a_link_ends_if_only_its_bulk_lane_falls_silent_and_not_if_that_is_only_idle() {
    let link_of = |number| {
        let links = Links::new(Party::new(number).settings, drop).unwrap();
        let link = links.admit(SigningKey::from_seed(&[9; 32]).public(), Some([10, 0, 0, 1].into()), true).unwrap();
        move |stream| async move { link.move_frames(&links, Lane::Bulk, stream, None).await }
    };
    let (near, far) = tokio::io::duplex(MB);
    let idle = async { tokio::join!(link_of(1)(near), link_of(2)(far)) };
    assert!(tokio::time::timeout(Duration::from_secs(60), idle).await.is_err());
    let (near, _cut_off) = tokio::io::duplex(MB);
    assert!(tokio::time::timeout(Duration::from_secs(30), link_of(3)(near)).await.is_ok());
}
