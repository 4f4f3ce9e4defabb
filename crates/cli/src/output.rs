//! How a command's results and failures reach a person, or a script.

use std::io::{self, Write};

use qm_gateway::Problem;
use serde_json::{Value, json};

/// Prints a result. A reader such as `head` may leave before the end, which is no failure.
pub fn print(text: &str) -> io::Result<()> {
    let printed = io::stdout().write_all(text.as_bytes());
    printed.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}

/// Says on stderr why a command failed. In JSON that has the shape of a daemon's errors, and its code if it gave one.
pub fn fail(error: &anyhow::Error, in_json: bool) {
    let code = error.downcast_ref::<Problem>().map_or(json!("failed"), |problem| json!(problem.code));
    say(&if in_json { as_json(code, &format!("{error:#}")) } else { format!("error: {error:#}") });
}

/// The same for a command line that could not be read.
pub fn fail_usage_in_json(error: &clap::Error) {
    say(&as_json(json!("usage"), error.to_string().trim_start_matches("error: ").trim_end()));
}

fn as_json(code: Value, message: &str) -> String {
    json!({ "error": code, "message": message }).to_string()
}

fn say(line: &str) {
    // The log may be on the very disk that is full.
    _ = writeln!(io::stderr(), "{line}");
}
