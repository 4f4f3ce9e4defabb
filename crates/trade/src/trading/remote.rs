//! Finds a daemon by its folder, and calls it.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use qm_api::{Code, Problem, Status};
use serde::{Serialize, de::DeserializeOwned};

use crate::pass::Pass;

/// Longer than the daemon's longest wait.
const PATIENCE: Duration = Duration::from_secs(30);
const REPEAT: Duration = Duration::from_secs(1);
const LARGEST_ANSWER: u64 = 1 << 30;
const NAMED_TOKEN: &str = "QUILLMARK_TOKEN";
const NOT_A_TRADER: &str = "that is a maker's daemon: name a trader's folder with --daemon";
const NOT_A_MAKER: &str = "that is a trader's daemon: name a maker's folder with --daemon";

/// Whose daemon a call is for.
pub enum Owner {
    Trader,
    Maker,
    Either,
}

#[derive(clap::Args)]
pub struct Target {
    /// The folder of the running daemon. With a named token in QUILLMARK_TOKEN, it may be HOST:PORT instead
    #[arg(long, env = "QUILLMARK_DAEMON", default_value = ".")]
    pub daemon: PathBuf,
    /// Print JSON, one value on a line
    #[arg(long)]
    pub json: bool,
}

pub struct Remote {
    agent: ureq::Agent,
    address: String,
    secret: Secret,
}

/// What a call shows.
enum Secret {
    Pass(Pass),
    /// A named token. Its holder cannot tell who has the daemon's port.
    Named(String),
}

impl Secret {
    fn expose(&self) -> &str {
        match self {
            Self::Pass(pass) => pass.secret.expose(),
            Self::Named(token) => token,
        }
    }

    fn is_live(&self) -> bool {
        !matches!(self, Self::Pass(pass) if !pass.is_live())
    }
}

impl Target {
    pub fn connect(&self) -> Result<Remote> {
        let (address, secret) = match std::env::var_os(NAMED_TOKEN) {
            Some(token) => (self.address()?, Secret::Named(token.to_string_lossy().trim().into())),
            None => self.address_and_pass()?,
        };
        // A proxy named in the environment must not see orders.
        let config =
            ureq::Agent::config_builder().proxy(None).http_status_as_error(false).timeout_global(Some(PATIENCE));
        Ok(Remote { agent: config.build().into(), address, secret })
    }

    /// Whether it names a folder in which no daemon is running.
    pub fn is_stopped(&self) -> bool {
        std::env::var_os(NAMED_TOKEN).is_none() && !Pass::read(&self.daemon).is_ok_and(|pass| pass.is_live())
    }

    fn address(&self) -> Result<String> {
        let given = self.daemon.to_string_lossy();
        let given = given.strip_prefix("http://").map_or(&*given, |address| address.trim_end_matches('/'));
        ensure!(
            !given.contains("://"),
            "the command line speaks only plain HTTP: name a folder, or a tunnel's HOST:PORT"
        );
        if qm_home::folder::is_host_and_port(given) && !self.daemon.is_dir() {
            return Ok(given.into());
        }
        let address = std::fs::read_to_string(self.daemon.join("address")).ok().with_context(|| {
            format!(
                "no daemon has run in {:?}: start one, and name its folder with --daemon or QUILLMARK_DAEMON",
                self.daemon
            )
        })?;
        Ok(address.trim().into())
    }

    fn address_and_pass(&self) -> Result<(String, Secret)> {
        // A pass that is still live later shows that the address, read after it, is its own daemon's.
        let (pass, address) = (Pass::read(&self.daemon), self.address()?);
        let pass = pass
            .with_context(|| format!("cannot use the pass in {:?}: check that the daemon is running", self.daemon))?;
        Ok((address, Secret::Pass(pass)))
    }

    pub fn trader(&self) -> Result<Remote> {
        let remote = self.connect()?;
        ensure!(!remote.is_maker()?, NOT_A_TRADER);
        Ok(remote)
    }

    /// Makes a call that must not be turned away. It asks for nothing else first, as any other call may be.
    pub fn brake<T>(&self, whose: Owner, call: impl FnOnce(&Remote) -> Result<T>) -> Result<T> {
        let remote = self.connect()?;
        call(&remote).map_err(|error| {
            match (
                whose,
                error
                    .downcast_ref()
                    .is_some_and(|it: &Problem| it.code == Code::UnknownPath)
                    .then(|| remote.is_maker()),
            ) {
                (Owner::Trader, Some(Ok(true))) => anyhow!(NOT_A_TRADER),
                (Owner::Maker, Some(Ok(false))) => anyhow!(NOT_A_MAKER),
                _ => error,
            }
        })
    }

    /// The same for one that is to outlast a restart. If it has acted and is not saved, that is said at once, and it is made
    /// again for as long as any call may take.
    pub fn lasting_brake<T>(&self, whose: Owner, call: impl Fn(&Remote) -> Result<T>) -> Result<T> {
        let is_unsaved =
            |error: &anyhow::Error| error.downcast_ref().is_some_and(|it: &Problem| it.code == Code::NotSaved);
        self.brake(whose, |remote| {
            let (began, mut answer) = (Instant::now(), call(remote));
            // A disk that has refused is not waited for.
            if let Some(error) = answer.as_ref().err().filter(|error| is_unsaved(error) && began.elapsed() >= REPEAT) {
                if self.json {
                    qm_home::output::fail(error, true);
                } else {
                    qm_home::output::say(&format!("{error}\nWaiting up to {} s for that.", PATIENCE.as_secs()));
                }
                while answer.as_ref().is_err_and(is_unsaved) && began.elapsed() < PATIENCE {
                    std::thread::sleep(REPEAT);
                    answer = call(remote);
                }
            }
            answer
        })
    }

    /// Ends a hold, once the daemon has found out whether it has one. It gives also why it had.
    pub fn confirm_brakes(&self) -> Result<(Option<String>, Status)> {
        let (remote, began) = (self.connect()?, Instant::now());
        let is_early =
            |error: &anyhow::Error| error.downcast_ref().is_some_and(|it: &Problem| it.code == Code::NotReady);
        loop {
            let held = remote.get::<Status>("/v1/status")?.held;
            match remote.post("/v1/confirm-brakes", &()) {
                Err(error) if is_early(&error) && began.elapsed() < PATIENCE => std::thread::sleep(REPEAT),
                answer => return Ok((held, answer?)),
            }
        }
    }

    pub fn maker(&self) -> Result<Remote> {
        let remote = self.connect()?;
        ensure!(remote.is_maker()?, NOT_A_MAKER);
        Ok(remote)
    }

    pub fn print<T: Serialize>(&self, value: &T, in_words: impl FnOnce(&T) -> String) -> Result<()> {
        Ok(qm_home::output::print(&self.render(value, in_words)?)?)
    }

    /// The same for what the daemon has done, which stands even if it cannot be printed.
    pub fn print_done<T: Serialize>(&self, value: &T, in_words: impl FnOnce(&T) -> String) -> Result<()> {
        self.render(value, in_words).map(|text| qm_home::output::print_done(&text))
    }

    fn render<T: Serialize>(&self, value: &T, in_words: impl FnOnce(&T) -> String) -> Result<String> {
        Ok(if self.json { serde_json::to_string(value)? + "\n" } else { in_words(value) })
    }
}

impl Remote {
    pub fn is_maker(&self) -> Result<bool> {
        Ok(self.get::<Status>("/v1/status")?.account.starts_with("maker"))
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(serde_json::from_str(&self.text(path, None)?)?)
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        Ok(serde_json::from_str(&self.text(path, Some(serde_json::to_string(body)?))?)?)
    }

    /// Hands on each item of a JSON array that has one on each line, as it comes, for as long as that says yes.
    pub fn each<T: DeserializeOwned>(&self, path: &str, mut take: impl FnMut(T) -> bool) -> Result<()> {
        let mut body = self.call(path, None)?;
        let (mut lines, mut line) = (BufReader::with_capacity(1 << 16, body.as_reader()), String::new());
        loop {
            line.clear();
            ensure!(lines.read_line(&mut line).with_context(|| self.silent())? > 0, self.silent());
            let item = line.trim_start_matches('[').trim_end_matches([',', '\n', ']']);
            if (!item.is_empty() && !take(serde_json::from_str(item)?)) || line.ends_with(']') {
                ensure!(self.secret.is_live(), self.silent());
                return Ok(());
            }
        }
    }

    pub fn text(&self, path: &str, body: Option<String>) -> Result<String> {
        self.read(self.call(path, body)?)
    }

    fn silent(&self) -> String {
        format!("no answer from {}: check that the daemon is running", self.address)
    }

    fn read(&self, mut body: ureq::Body) -> Result<String> {
        let text = body.with_config().limit(LARGEST_ANSWER).read_to_string().with_context(|| self.silent())?;
        ensure!(self.secret.is_live(), self.silent());
        Ok(text)
    }

    /// If the daemon refuses, the error is a [`Problem`].
    fn call(&self, path: &str, body: Option<String>) -> Result<ureq::Body> {
        let (url, bearer) = (format!("http://{}{path}", self.address), format!("Bearer {}", self.secret.expose()));
        ensure!(self.secret.is_live(), self.silent());
        let sent = match body {
            Some(body) => self.agent.post(url).header("authorization", bearer).send(body),
            None => self.agent.get(url).header("authorization", bearer).call(),
        };
        let response = sent.with_context(|| self.silent())?;
        if response.status().is_success() {
            return Ok(response.into_body());
        }
        Err(serde_json::from_str::<Problem>(&self.read(response.into_body())?).with_context(|| self.silent())?.into())
    }

    /// A browser does not send the part after `#`, so the pass reaches no log.
    pub fn page(&self) -> String {
        format!("http://{}/#{}", self.address, self.secret.expose())
    }
}
