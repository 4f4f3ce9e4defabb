//! The loss of a command's terminal.

use tokio::signal::unix::{SignalKind, signal};

/// Returns at SIGHUP. It never does under `nohup`, as catching the signal would undo that.
pub async fn comes() {
    let kind = SignalKind::hangup();
    match (!is_ignored(kind)).then(|| signal(kind)) {
        Some(Ok(mut hangups)) => _ = hangups.recv().await,
        _ => std::future::pending().await,
    }
}

fn is_ignored(kind: SignalKind) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (kind.as_raw_value() - 1) & 1 == 1)
}
