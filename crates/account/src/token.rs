//! What a caller shows at a door.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, io};

use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

const SHORTEST_TOKEN: usize = 16;

/// The secret that callers show.
#[derive(Clone)]
pub struct Token(Zeroizing<String>);

impl Token {
    /// Reads a token file, which only its owner may be able to read.
    pub fn read(file: &Path) -> io::Result<Self> {
        let text = Zeroizing::new(fs::read_to_string(file)?);
        let token = Zeroizing::new(text.trim().to_owned());
        if fs::metadata(file)?.permissions().mode() & 0o077 != 0 {
            Err(io::Error::other("others can read it: run chmod 600 on it"))
        } else if token.len() < SHORTEST_TOKEN || !token.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
            Err(io::Error::other(format!(
                "it needs {SHORTEST_TOKEN} or more letters and digits: delete it to get a new one"
            )))
        } else {
            Ok(Self(token))
        }
    }

    /// The same, but a missing file is made.
    pub fn read_or_make(file: &Path) -> io::Result<Self> {
        if !file.exists() {
            qm_net::make_private_file(file, |draft| fs::write(draft, Self::random().expose()))?;
        }
        Self::read(file)
    }

    /// A new one.
    pub fn random() -> Self {
        Self(Zeroizing::new(hex::encode(rand::random::<[u8; 24]>())))
    }

    /// It compares in constant time.
    pub fn is(&self, shown: &str) -> bool {
        shown.as_bytes().ct_eq(self.0.as_bytes()).into()
    }

    /// For showing it to a daemon, or to its owner.
    pub fn expose(&self) -> &str {
        &self.0
    }
}
