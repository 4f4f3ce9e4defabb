//! The `quillmark` program.

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    match quillmark::Cli::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
