//! Tests that need something of the machine.

/// Says why a test is passed over. In CI it fails the test instead, so that a pass there means that it ran.
#[track_caller]
pub fn cannot_run(why: &str) {
    assert!(std::env::var_os("CI").is_none(), "this test cannot run: {why}");
    eprintln!("not run: {why}");
}
