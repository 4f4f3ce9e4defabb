//! The contracts' interfaces and code, as `npm run build` leaves them in `built/`.
#![allow(missing_docs, reason = "generated: contracts/ has the comments")]

alloy::sol!(
    #[sol(all_derives, extra_derives(serde::Serialize, serde::Deserialize))]
    Vault,
    "built/Vault.json"
);

alloy::sol!(TrialToken, "built/TrialToken.json");

alloy::sol! {
    interface Token {
        function approve(address spender, uint256 value) returns (bool);
        function allowance(address owner, address spender) returns (uint256);
        function symbol() returns (string);
        function decimals() returns (uint8);
        function balanceOf(address owner) returns (uint256);
    }
}

pub use Vault::{Approval, Arrival, Listing, Payment, Terms, VaultErrors};
