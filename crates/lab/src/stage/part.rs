//! One machine's part of the record.

use std::fs::{self, File, OpenOptions};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use qm_net::write_atomically;
use serde::de::DeserializeOwned;

use super::Member;

/// A folder. Each process adds rows to files of its own, `<table>.<process>.csv`, which have no header.
#[derive(Clone, Debug)]
pub struct Part(pub PathBuf);

impl Part {
    /// The part in a machine's folder.
    pub fn of(machine: &Path) -> Self {
        Self(machine.join("part"))
    }

    /// Keeps only some of a process's rows, and none that a loss of power has torn.
    pub fn retain(&self, table: &str, member: Member, keep: impl Fn(&str) -> bool) -> Result<()> {
        let path = self.0.join(format!("{table}.{member}.csv"));
        if path.exists() {
            write_atomically(&path, &[whole_rows(&path, keep)?.as_bytes()])?;
        }
        Ok(())
    }

    /// Adds to what the process's earlier lives wrote.
    pub fn writer(&self, table: &str, member: Member) -> Result<csv::Writer<File>> {
        let path = self.0.join(format!("{table}.{member}.csv"));
        let file = OpenOptions::new().create(true).append(true).open(&path);
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(csv::WriterBuilder::new().has_headers(false).from_writer(file))
    }

    /// A process's rows.
    pub fn rows<Row: DeserializeOwned>(&self, table: &str, member: Member) -> Result<Vec<Row>> {
        let path = self.0.join(format!("{table}.{member}.csv"));
        if !path.exists() {
            return Ok(Vec::new());
        }
        let text = whole_rows(&path, |_| true)?;
        let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(text.as_bytes());
        reader.deserialize().collect::<Result<_, _>>().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Where the recorder keeps blocks and proofs.
    pub fn ledger(&self) -> PathBuf {
        self.0.join("ledger")
    }

    /// Where the recorder says what it still lacks.
    pub fn standing(&self) -> PathBuf {
        self.0.join("standing.json")
    }

    /// Where the host keeps the slot clock, for its next life.
    pub fn schedule(&self) -> PathBuf {
        self.0.join("schedule")
    }

    /// A file that is there once the part is whole.
    pub fn finished(&self) -> PathBuf {
        self.0.join("finished")
    }

    /// Where a node's keys and hidden state are copied.
    pub fn vault(&self, node: Member) -> PathBuf {
        self.0.join(node.to_string())
    }

    /// Copies a file into the part, under the same name.
    pub fn keep(&self, file: &Path) -> Result<()> {
        fs::create_dir_all(&self.0)?;
        Ok(write_atomically(&self.0.join(file.file_name().unwrap_or_default()), &[&fs::read(file)?])?)
    }
}

fn whole_rows(path: &Path, keep: impl Fn(&str) -> bool) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let is_kept = |row: &&str| row.ends_with('\n') && !row.contains('\0') && keep(row);
    Ok(String::from_utf8_lossy(&bytes).split_inclusive('\n').filter(is_kept).collect())
}

/// Makes all that is under `path` safe from a loss of power.
pub fn sync_tree(path: &Path) -> Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path).and_then(|file| file.sync_all()).with_context(|| format!("cannot sync {}", path.display()))
}
