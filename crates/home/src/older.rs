//! The programs of earlier formats. Only they can read those ledgers, so that no old rule is kept in this one.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use qm_protocol::Genesis;
use qm_protocol::estate::{Estate, FORMAT, InForce};

/// Its ledger has all that an estate calls [`InForce`], and its own estates leave that out.
pub const FORMAT_WITH_PATCHED_ESTATE: u32 = 4;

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

/// Asks the program of the venue's format for the estate that these copies give. With none, the venue never started.
pub fn estate_command(format: u32, genesis: &Path, copies: &[PathBuf]) -> Result<Command> {
    ensure!(format > 1 || !copies.is_empty(), "there is no ledger here to check the estate against: add --ledger");
    let mut program = program_or_own(format)?;
    let extent = if copies.is_empty() { "--never-started" } else { "--no-other-copy" };
    program.args(["estate", extent]).arg(genesis);
    // Earlier formats only warn of them.
    program.args((format > 2).then_some("--drop-accusations"));
    program.args(copies.iter().flat_map(|copy| ["--ledger".as_ref(), copy.as_os_str()]));
    Ok(program)
}

/// What the `estate` command of some format's program has given.
pub struct Ending {
    pub estate: Estate,
    /// The text of its file.
    pub text: String,
    pub remarks: String,
}

impl Ending {
    /// Runs such a command, which has no `--out`.
    pub fn by(mut command: Command) -> Result<Self> {
        let place = tempfile::tempdir()?;
        let out = place.path().join("estate.json");
        let done = run(command.arg("--out").arg(&out))?;
        succeeded(&done)?;
        let text = crate::folder::read_text(&out)?;
        Ok(Self { estate: Estate::from_json(&text)?, text, remarks: String::from_utf8_lossy(&done.stderr).into() })
    }

    /// The same, with all that a successor needs of a venue of this format.
    pub fn whole(format: u32, mut command: Command) -> Result<Self> {
        if format != FORMAT_WITH_PATCHED_ESTATE {
            return Self::by(command);
        }
        let help = run(Command::new(command.get_program()).args(["estate", "--in-force", "FILE", "--help"]))?;
        ensure!(
            help.status.success(),
            "{} leaves the auditors, the trustee and the acknowledgers out of an estate. Put in its place the program \
             that `scripts/dist --format-{format}` builds, which has the same rules",
            command.get_program().display()
        );
        let file = tempfile::NamedTempFile::new()?;
        command.arg("--in-force").arg(file.path());
        let Self { mut estate, remarks, .. } = Self::by(command)?;
        estate.in_force = Some(borsh::from_slice::<InForce>(&std::fs::read(file.path())?)?);
        Ok(Self { text: estate.to_json(), estate, remarks })
    }

    /// An estate does not show that, but every format's program says so in these words.
    pub fn has_open_accusation(&self) -> bool {
        self.remarks.contains("had yet to judge an accusation")
    }
}

pub fn run(command: &mut Command) -> Result<Output> {
    command.output().with_context(|| format!("cannot run {}", command.get_program().display()))
}

pub fn succeeded(done: &Output) -> Result<()> {
    let said = String::from_utf8_lossy(&done.stderr);
    let words = said.trim().lines().last().unwrap_or_default();
    ensure!(done.status.code().is_some(), "the predecessor's program was stopped ({})", done.status);
    ensure!(done.status.success(), "the predecessor's program says: {words}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_that_is_killed_is_said_to_have_been() {
        let done = run(Command::new("sh").args(["-c", "kill -9 $$"])).unwrap();
        assert!(succeeded(&done).unwrap_err().to_string().contains("SIGKILL"));
    }
}
