//! The programs of earlier formats. Only they can read those ledgers, so that no old rule is kept in this one.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use qm_protocol::Genesis;
use qm_protocol::estate::{Estate, FORMAT};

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

/// The estate that these copies give, by the program of the venue's format. With none, the venue never started.
pub fn estate_from(format: u32, genesis: &Path, copies: &[PathBuf]) -> Result<Estate> {
    ensure!(format > 1 || !copies.is_empty(), "there is no ledger here to check the estate against: add --ledger");
    let (mut program, place) = (program_or_own(format)?, tempfile::tempdir()?);
    let out = place.path().join("estate.json");
    let extent = if copies.is_empty() { "--never-started" } else { "--no-other-copy" };
    program.args(["estate", extent, "--out"]).arg(&out).arg(genesis);
    // Earlier formats only warn of them.
    program.args((format > 2).then_some("--drop-accusations"));
    program.args(copies.iter().flat_map(|copy| ["--ledger".as_ref(), copy.as_os_str()]));
    succeeded(&run(&mut program)?)?;
    Ok(Estate::from_json(&crate::folder::read_text(&out)?)?)
}

pub fn run(command: &mut Command) -> Result<Output> {
    command.output().with_context(|| format!("cannot run {}", command.get_program().display()))
}

pub fn succeeded(done: &Output) -> Result<()> {
    let said = String::from_utf8_lossy(&done.stderr);
    ensure!(
        done.status.success(),
        "the predecessor's program says: {}",
        said.trim().lines().last().unwrap_or_default()
    );
    Ok(())
}
