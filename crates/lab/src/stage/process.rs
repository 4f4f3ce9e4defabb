//! One child process, through all its lives.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail};
use qm_home::folder::Folder;
use rustix::process::{Pid, Signal, kill_process};

use super::perform::Wiring;
use super::{Harm, Member, Role, usage};

/// Dropping it kills the process.
pub struct Process {
    pub member: Member,
    machine: PathBuf,
    life: Option<Life>,
    /// A client has played its whole script.
    finished: bool,
    wiped: bool,
    /// Of its lives that are over.
    spent_seconds: f64,
    pub peak_megabytes: f64,
}

struct Life {
    child: Child,
    paused: bool,
    wiring: Wiring,
    cpu_seconds: f64,
}

impl Drop for Life {
    fn drop(&mut self) {
        // Both fail only if it has already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Process {
    /// It starts at the first [`Process::suffer`].
    pub fn new(machine: &Path, member: Member) -> Self {
        let machine = machine.to_owned();
        Self { member, machine, life: None, finished: false, wiped: false, spent_seconds: 0.0, peak_megabytes: 0.0 }
    }

    pub fn folder(&self) -> Folder {
        Folder(self.machine.join(self.member.to_string()))
    }

    pub fn is_finished(&self) -> bool {
        self.finished
    }

    /// Puts the process in the state that these harms call for. It is an error if it has died of anything else.
    pub fn suffer(&mut self, harms: &[Harm], split_from: Vec<usize>) -> Result<()> {
        self.check_alive()?;
        let has = |harm| harms.contains(&harm);
        if self.finished || has(Harm::Kill) || has(Harm::Wipe) {
            self.kill();
            if has(Harm::Wipe) && !std::mem::replace(&mut self.wiped, true) {
                self.wipe().with_context(|| format!("cannot wipe {}", self.member))?;
            }
            return Ok(());
        }
        self.wiped = false;
        let mut life = self.life.take().map_or_else(|| self.spawn(), Ok)?;
        // A node withholds by itself, and its heartbeats go on. Any other server sends nothing at all.
        let is_unplugged = has(Harm::Partition) || (has(Harm::Withhold) && self.member.role != Role::Node);
        let lag_ms = harms.iter().map(|harm| if let Harm::Lag(ms) = harm { *ms } else { 0 }).sum();
        let wiring = Wiring { is_unplugged, split_from, lag_ms };
        if life.wiring != wiring {
            writeln!(life.child.stdin.as_ref().context("no pipe")?, "{}", serde_json::to_string(&wiring)?)?;
            life.wiring = wiring;
        }
        if std::mem::replace(&mut life.paused, has(Harm::Pause)) != life.paused {
            kill_process(Pid::from_child(&life.child), if life.paused { Signal::STOP } else { Signal::CONT })?;
        }
        self.life = Some(life);
        Ok(())
    }

    /// The processor time of all its lives so far.
    pub fn measure(&mut self) -> f64 {
        let Some(life) = &mut self.life else { return self.spent_seconds };
        life.cpu_seconds = life.cpu_seconds.max(usage::cpu_seconds(life.child.id()));
        self.peak_megabytes = self.peak_megabytes.max(usage::peak_megabytes(life.child.id()));
        self.spent_seconds + life.cpu_seconds
    }

    pub fn kill(&mut self) {
        self.spent_seconds = self.measure();
        self.life = None;
    }

    fn spawn(&self) -> Result<Life> {
        let log = OpenOptions::new().create(true).append(true).open(self.log())?;
        let child = Command::new(std::env::current_exe()?)
            .arg("perform")
            .arg(&self.machine)
            .arg(self.member.to_string())
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Ctrl-C is for the host alone, which then stops the rest.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {}", self.member))?;
        Ok(Life { child, paused: false, wiring: Wiring::default(), cpu_seconds: 0.0 })
    }

    fn check_alive(&mut self) -> Result<()> {
        let Some(status) = self.life.as_mut().map(|life| life.child.try_wait()).transpose()?.flatten() else {
            return Ok(());
        };
        self.spent_seconds += self.life.take().map_or(0.0, |life| life.cpu_seconds);
        if status.success() && !self.member.role.is_server() {
            self.finished = true;
            return Ok(());
        }
        let log = fs::read_to_string(self.log()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(12)..].join("\n");
        bail!("{} stopped by itself ({status}). Its log ends:\n{last_lines}", self.member)
    }

    fn wipe(&self) -> Result<()> {
        // A relay keeps nothing.
        fs::create_dir_all(self.folder().data())?;
        Ok(fs::remove_dir_all(self.folder().data())?)
    }

    fn log(&self) -> PathBuf {
        self.folder().0.join("log")
    }
}
