//! No code. Cargo gives each library the features that the selected packages ask for, so one crate's tests would have
//! most libraries built again. `scripts/test crate` selects this package too, and so reuses the workspace's build.
