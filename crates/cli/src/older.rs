//! The programs of earlier formats. Only they can read those ledgers, so that no old rule is kept in this one.

use std::env;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use qm_record::Record;

/// The last program of a format, such as `quillmark-1`: where `QUILLMARK_1` says, beside this one, or on the path.
pub fn program(format: u32) -> Result<Command> {
    let (name, variable) = (format!("quillmark-{format}"), format!("QUILLMARK_{format}"));
    let (named, path) = (env::var_os(&variable).map(PathBuf::from), env::var_os("PATH").unwrap_or_default());
    let beside = env::current_exe().ok().map(|own| own.with_file_name(&name));
    let mut usual = beside.into_iter().chain(env::split_paths(&path).map(|folder| folder.join(&name)));
    named.or_else(|| usual.find(|file| file.is_file())).map(Command::new).with_context(|| {
        format!(
            "a ledger of format {format} is read by the program {name}, which `scripts/dist --format-{format}` builds. \
             Put it beside this one or on the PATH, or name it in {variable}"
        )
    })
}

/// The same, where this program stands in for its own format.
pub fn program_or_own(format: u32) -> Result<Command> {
    match program(format) {
        Err(_) if format == qm_protocol::estate::FORMAT => Ok(Command::new(env::current_exe()?)),
        found => found,
    }
}

/// What to give a format's program, so that it finds a record in a store. That of format 1 looks in no folder of it.
pub fn store_for(format: u32, store: &str, record: &Record) -> String {
    if format == 1 { record.to_string() } else { store.into() }
}
