//! Blocking calls on an [`ObjectStore`]. Its callers are workers and auditors, which have threads of their own.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ListResult, ObjectStore, ObjectStoreExt};
use tokio::runtime::Runtime;

/// Requests run here, so that a caller may be inside any other runtime, or none.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).thread_name("store").enable_all().build()
});

#[derive(Clone, Debug)]
pub(crate) struct Store {
    objects: Arc<dyn ObjectStore>,
    medium: Medium,
}

#[derive(Clone, Debug)]
enum Medium {
    Bucket,
    Folder(Arc<Root>),
    Memory,
}

/// The folder of a local store. The library makes any missing folder at each write, so if this one were unmounted or
/// moved, history would go to whatever took its place. Holding it open also keeps its volume busy.
#[derive(Debug)]
struct Root {
    path: PathBuf,
    held: File,
}

impl Root {
    fn check(&self) -> io::Result<()> {
        let held = self.held.metadata()?;
        if fs::metadata(&self.path).is_ok_and(|found| (found.dev(), found.ino()) == (held.dev(), held.ino())) {
            return Ok(());
        }
        Err(io::Error::other(format!("{} has been unmounted, moved or replaced", self.path.display())))
    }
}

impl Store {
    /// Credentials, the region and the endpoint come from the usual `AWS_` variables.
    pub fn s3(bucket: &str, prefix: &str) -> io::Result<Self> {
        Self::bucket(AmazonS3Builder::from_env().with_bucket_name(bucket), prefix)
    }

    fn bucket(settings: AmazonS3Builder, prefix: &str) -> io::Result<Self> {
        let setting = |key| settings.get_config_value(&key).unwrap_or_default();
        // The library would fail each request, and say only "builder error".
        let endpoint = setting(AmazonS3ConfigKey::Endpoint);
        if endpoint.starts_with("http://") && setting(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp)) == "false"
        {
            return Err(io::Error::other(format!(
                "{endpoint} is not encrypted: use https, or set AWS_ALLOW_HTTP=true"
            )));
        }
        Ok(Self { objects: Arc::new(PrefixStore::new(settings.build()?, prefix)), medium: Medium::Bucket })
    }

    pub fn folder(folder: PathBuf) -> io::Result<Self> {
        let objects = Arc::new(LocalFileSystem::new_with_prefix(&folder)?.with_fsync(true));
        Ok(Self {
            objects,
            medium: Medium::Folder(Arc::new(Root { held: File::open(&folder)?, path: folder.canonicalize()? })),
        })
    }

    pub fn in_memory() -> Self {
        Self { objects: Arc::new(InMemory::new()), medium: Medium::Memory }
    }

    /// The objects in one of its folders.
    pub fn within(&self, folder: &str) -> Self {
        Self { objects: Arc::new(PrefixStore::new(self.objects.clone(), folder)), medium: self.medium.clone() }
    }

    pub fn get(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        if_found(self.run(name, |store, path| async move { Ok(store.get(&path).await?.bytes().await?.into()) }))
    }

    /// Up to so many of an object's first bytes.
    pub fn get_start(&self, name: &str, bytes: u64) -> io::Result<Option<Vec<u8>>> {
        if_found(self.run(name, |store, path| async move {
            match store.get_range(&path, 0..bytes).await {
                Err(error @ object_store::Error::NotFound { .. }) => Err(error),
                // An empty object has no range.
                Err(_) if store.head(&path).await?.size == 0 => Ok(Vec::new()),
                start => Ok(start?.into()),
            }
        }))
    }

    pub fn has(&self, name: &str) -> io::Result<bool> {
        Ok(if_found(self.run(name, |store, path| async move { store.head(&path).await }))?.is_some())
    }

    /// Once this returns the object survives a power cut.
    pub fn put(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        if let Medium::Folder(root) = &self.medium {
            root.check()?;
        }
        self.run(name, |store, path| async move { store.put(&path, bytes.into()).await }).map(drop)
    }

    /// Does nothing if there is no such object.
    pub fn rename(&self, name: &str, to: &str) -> io::Result<()> {
        let to = Path::from(to);
        if_found(self.run(name, |store, path| async move { store.rename(&path, &to).await })).map(drop)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        if_found(self.run(name, |store, path| async move { store.delete(&path).await })).map(drop)
    }

    /// The names of the objects and folders directly in `folder`, in order.
    pub fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let ListResult { common_prefixes, objects, .. } =
            self.run(folder, |store, path| async move { store.list_with_delimiter(Some(&path)).await })?;
        let paths = common_prefixes.iter().chain(objects.iter().map(|object| &object.location));
        let mut names = Vec::from_iter(paths.filter_map(Path::filename).map(str::to_owned));
        names.sort();
        Ok(names)
    }

    /// The same, for a folder whose names are numbers of one width.
    pub fn numbers(&self, folder: &str) -> io::Result<Vec<u64>> {
        Ok(self.list(folder)?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    fn run<T, F>(&self, name: &str, request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F) -> io::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let request = request(self.objects.clone(), Path::from(name));
        if let Medium::Memory = self.medium {
            return Ok(futures_executor::block_on(request)?);
        }
        let runtime = RUNTIME.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
        let answer = runtime.spawn(request);
        Ok(futures_executor::block_on(tokio::task::unconstrained(answer))??)
    }
}

fn if_found<T>(answer: io::Result<T>) -> io::Result<Option<T>> {
    match answer {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        answer => answer.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        let settings = AmazonS3Builder::new().with_bucket_name("bucket").with_endpoint("http://127.0.0.1:1");
        let settings = settings.with_access_key_id("dummy").with_secret_access_key("dummy");
        assert!(Store::bucket(settings.clone(), "").unwrap_err().to_string().contains("AWS_ALLOW_HTTP=true"));
        assert!(Store::bucket(settings.with_allow_http(true), "").is_ok());
    }
}
