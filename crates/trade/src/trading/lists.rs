//! Lists that a daemon may know only a part of, as after a restore.

use anyhow::Result;
use qm_api::{Code, Problem};
use qm_home::output::remark;
use serde::Serialize;

use super::remote::Target;

const MAY_BE_SHORT: i32 = 3;

/// The whole list, or else what there is and why that may not be all. `get` is told whether a part will do.
pub fn whole_or_part<T>(mut get: impl FnMut(bool) -> Result<T>) -> Result<(T, Option<Problem>)> {
    match get(false) {
        Err(error) if error.downcast_ref().is_some_and(|it: &Problem| it.code == Code::NotReady) => {
            Ok((get(true)?, error.downcast().ok()))
        }
        whole => Ok((whole?, None)),
    }
}

pub fn exit_if_short(whole: &str, lack: Option<Problem>) {
    if let Some(lack) = lack {
        remark!("This may not be {whole}, as {lack}.");
        std::process::exit(MAY_BE_SHORT);
    }
}

pub fn print<T: Serialize>(
    target: &Target,
    show: fn(&[T]) -> String,
    get: impl Fn(bool) -> Result<Vec<T>>,
) -> Result<()> {
    let (rows, lack) = whole_or_part(get)?;
    target.print(&rows, |rows| show(rows))?;
    exit_if_short("all", lack);
    Ok(())
}
