//! Blocking calls on an [`ObjectStore`]. Its callers are workers and auditors, which have threads of their own.

use std::io;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ListResult, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::runtime::Runtime;

use crate::advice::{PLAIN_HTTP, advise, advise_on_condition};
use crate::lease::Lease;
use crate::root::Root;

/// Requests run here, so that a caller may be inside any other runtime, or none.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).thread_name("store").enable_all().build()
});

#[derive(Clone, Debug)]
pub(crate) struct Store {
    objects: Arc<dyn ObjectStore>,
    medium: Medium,
    lease: Option<Arc<Lease>>,
}

#[derive(Clone, Debug)]
enum Medium {
    Bucket { has_conditions: bool },
    Folder(Arc<Root>),
    Memory,
}

impl Store {
    /// Credentials, the region and the endpoint come from the usual `AWS_` variables.
    pub fn s3(bucket: &str, prefix: &str) -> io::Result<Self> {
        Self::bucket(AmazonS3Builder::from_env().with_bucket_name(bucket), prefix)
    }

    fn bucket(settings: AmazonS3Builder, prefix: &str) -> io::Result<Self> {
        let setting = |key| settings.get_config_value(&key);
        // The library would fail each request, and say only "builder error".
        if let Some(endpoint) = setting(AmazonS3ConfigKey::S3Endpoint).or(setting(AmazonS3ConfigKey::Endpoint)) {
            let allows_http =
                setting(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp)).is_some_and(|it| it != "false");
            match endpoint.split_once("://") {
                Some(("http", _)) if !allows_http => return Err(io::Error::other(format!("{endpoint}: {PLAIN_HTTP}"))),
                Some(("http" | "https", host)) if !host.is_empty() && !host.contains(char::is_whitespace) => {}
                _ => {
                    return Err(io::Error::other(format!(
                        "AWS_ENDPOINT must be as https://HOST:PORT, and is {endpoint:?}"
                    )));
                }
            }
        }
        let has_conditions = setting(AmazonS3ConfigKey::ConditionalPut).is_none_or(|it| it.trim() != "disabled");
        // Objects are deleted one at a time, and some services lack the call for many.
        let bucket = settings.with_disable_bulk_delete(true).build().map_err(advise)?;
        Ok(Self {
            objects: Arc::new(PrefixStore::new(bucket, prefix)),
            medium: Medium::Bucket { has_conditions },
            lease: None,
        })
    }

    pub fn folder(folder: PathBuf) -> io::Result<Self> {
        let objects = Arc::new(LocalFileSystem::new_with_prefix(&folder)?.with_fsync(true));
        Ok(Self { objects, medium: Medium::Folder(Arc::new(Root::open(&folder)?)), lease: None })
    }

    /// Makes this process its only writer, for as long as what this gives or a part of that lasts.
    pub fn claim(self, renew_every: Duration) -> io::Result<Self> {
        match &self.medium {
            Medium::Folder(root) => root.claim().map(|()| self),
            _ => Ok(Self { lease: Some(Lease::take(self.clone(), renew_every)?.into()), ..self }),
        }
    }

    pub fn in_memory() -> Self {
        Self { objects: Arc::new(InMemory::new()), medium: Medium::Memory, lease: None }
    }

    /// The objects in one of its folders.
    pub fn within(&self, folder: &str) -> Self {
        Self { objects: Arc::new(PrefixStore::new(self.objects.clone(), folder)), ..self.clone() }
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
        self.change(name, |store, path| async move { store.put(&path, bytes.into()).await }).map(drop)
    }

    /// An object, and what a [conditional write](Self::put_if) knows it by.
    pub fn get_versioned(&self, name: &str) -> io::Result<Option<(Vec<u8>, UpdateVersion)>> {
        if_found(self.run(name, |store, path| async move {
            let found = store.get(&path).await?;
            let version = UpdateVersion { e_tag: found.meta.e_tag.clone(), version: found.meta.version.clone() };
            Ok((found.bytes().await?.into(), version))
        }))
    }

    /// Writes an object if it is still at this version, or still absent, and says whether it was.
    pub fn put_if(&self, name: &str, bytes: Vec<u8>, version: Option<UpdateVersion>) -> io::Result<bool> {
        let mode = match self.medium {
            Medium::Bucket { has_conditions: false } => PutMode::Overwrite,
            _ => version.map_or(PutMode::Create, PutMode::Update),
        };
        let written = self.run(name, |store, path| async move {
            match store.put_opts(&path, bytes.into(), mode.into()).await {
                Err(object_store::Error::AlreadyExists { .. } | object_store::Error::Precondition { .. }) => Ok(false),
                written => written.map(|_| true),
            }
        });
        written.map_err(advise_on_condition)
    }

    /// Does nothing if there is no such object.
    pub fn rename(&self, name: &str, to: &str) -> io::Result<()> {
        let to = Path::from(to);
        if_found(self.change(name, |store, path| async move { store.rename(&path, &to).await })).map(drop)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        if_found(self.change(name, |store, path| async move { store.delete(&path).await })).map(drop)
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

    /// Runs a request that only the writer may make. In a bucket the library may retry it for minutes, so it runs in
    /// stints, with the lease renewed between them. No try begins while that is in doubt, or once it is lost.
    fn change<T, F>(&self, name: &str, request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F) -> io::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let Some(lease) = &self.lease else { return self.run(name, request) };
        lease.check()?;
        if !matches!(self.medium, Medium::Bucket { .. }) {
            return self.run(name, request);
        }
        let (mut request, stint) = (Box::pin(request(self.objects.clone(), Path::from(name))), lease.renew_every);
        loop {
            let run_for_a_stint = async move {
                match tokio::time::timeout(stint, &mut request).await {
                    Ok(answer) => answer.map(ControlFlow::Break),
                    Err(_) => Ok(ControlFlow::Continue(request)),
                }
            };
            match self.run(name, |_, _| run_for_a_stint)? {
                ControlFlow::Break(answer) => return Ok(answer),
                ControlFlow::Continue(unfinished) => request = unfinished,
            }
            lease.check()?;
        }
    }

    fn run<T, F>(&self, name: &str, request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F) -> io::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let request = request(self.objects.clone(), Path::from(name));
        let answer = |request| {
            let runtime = RUNTIME.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
            io::Result::Ok(futures_executor::block_on(tokio::task::unconstrained(runtime.spawn(request)))?)
        };
        match &self.medium {
            Medium::Memory => Ok(futures_executor::block_on(request)?),
            Medium::Bucket { .. } => answer(request)?.map_err(advise),
            Medium::Folder(root) => {
                let answer = root.check().and_then(|()| answer(request))?;
                // It may have gone meanwhile.
                root.check().and(answer.map_err(Into::into))
            }
        }
    }
}

fn if_found<T>(answer: io::Result<T>) -> io::Result<Option<T>> {
    match answer {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        answer => answer.map(Some),
    }
}

#[cfg(test)]
mod tests;
