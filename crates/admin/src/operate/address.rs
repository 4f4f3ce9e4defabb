//! Addresses on a vault's chain, as people type them.

use qm_protocol::Address;
use sha3::{Digest, Keccak256};

/// An account's address is fixed for good, so it must have the capitals by which a slip is caught (EIP-55).
pub fn read_address(text: &str) -> Result<Address, &'static str> {
    let address = text.parse()?;
    let advice = "its capitals are not its checksum: copy the address from your wallet, just as that shows it";
    if text == with_checksum(address) { Ok(address) } else { Err(advice) }
}

/// As a wallet shows it.
pub fn with_checksum(address: Address) -> String {
    let digits = hex::encode(address.0);
    let hash = hex::encode(Keccak256::digest(&digits));
    let cased =
        digits.chars().zip(hash.chars()).map(|(it, hash)| if hash < '8' { it } else { it.to_ascii_uppercase() });
    "0x".chars().chain(cased).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_with_a_slip_is_refused() {
        let text = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
        assert_eq!(read_address(text).unwrap().to_string(), text.to_lowercase());
        for slip in [text.replace("605", "650"), text.to_lowercase(), text[..41].into(), text[2..].into()] {
            assert!(read_address(&slip).is_err(), "{slip}");
        }
    }
}
