//! One machine's part of the record.

use std::fs::{self, File, OpenOptions};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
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
        let mut reader = csv::ReaderBuilder::new().has_headers(false).from_path(&path)?;
        reader.deserialize().collect::<Result<_, _>>().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Where the recorder keeps blocks and proofs.
    pub fn ledger(&self) -> PathBuf {
        self.0.join("ledger")
    }

    /// A file that is there while the recorder lacks a proof.
    pub fn fetching(&self) -> PathBuf {
        self.0.join("fetching")
    }

    /// Where a node's keys and hidden state are copied.
    pub fn vault(&self, node: Member) -> PathBuf {
        self.0.join(node.to_string())
    }

    /// Copies a file into the part, under the same name.
    pub fn keep(&self, file: &Path) -> Result<()> {
        fs::create_dir_all(&self.0)?;
        fs::copy(file, self.0.join(file.file_name().unwrap_or_default()))?;
        Ok(())
    }
}
