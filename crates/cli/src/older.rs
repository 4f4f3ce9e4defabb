//! The programs of earlier formats. Only they can read those ledgers, so that no old rule is kept in this one.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use qm_protocol::Genesis;
use qm_protocol::estate::FORMAT;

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
        Err(_) if format == FORMAT => Ok(Command::new(env::current_exe()?)),
        found => found,
    }
}

/// If this is a genesis file of an earlier format, that format's program takes this process over, with its arguments.
pub fn hand_over_if_older(genesis: &str) -> Result<()> {
    let Some(format @ ..FORMAT) = Genesis::format_of(genesis) else { return Ok(()) };
    let mut older = program(format)?;
    let error = older.args(env::args_os().skip(1)).exec();
    Err(error).with_context(|| format!("cannot run {}", older.get_program().display()))
}
