//! The contract's refusals, in words.

use crate::contract::VaultErrors;

pub fn in_words(refusal: &VaultErrors) -> String {
    use VaultErrors::*;
    let fixed = match refusal {
        BadListing(it) => return format!("listing {} needs a token of its own and a unit, and keeps both", it.holding),
        NotListed(it) => return format!("it has no token for holding {}", it.holding),
        NotHeld(it) => return format!("it holds too little of holding {}", it.holding),
        TooSmall(it) => return format!("the least that it takes is {} of the ledger's units", it.least),
        NotDue(it) => return format!("the notice runs until Unix time {}", it.due),
        NotASigner(it) => return format!("a signature is not a signer's on this statement, but {}'s", it.recovered),
        TooFewSigners(it) => return format!("three signers must sign, and {} have", it.distinct),
        NoSuchDeposit(it) => return format!("arrival {} is no deposit", it.arrival),
        SafeERC20FailedOperation(it) => return format!("the token {} would not move", it.token),
        AlreadyPaid(_) => "that has been paid",
        AlreadySettled(_) => "it has its final list",
        BadCouncil(_) => "it needs four different signers, a custodian that is none of them, and a fund",
        BadPayee(_) => "it cannot pay to that address",
        BadSuccessor(_) => "it has served that venue before",
        BondIsAlreadyLower(_) => "that fine has been taken",
        CapReached(_) | RateLimitExceeded(_) => "the daily cap is reached",
        ChangeIsPending(_) => "another change has been announced: enact or cancel that first",
        ECDSAInvalidSignature(_) | ECDSAInvalidSignatureLength(_) | ECDSAInvalidSignatureS(_) => {
            "a signature is damaged"
        }
        EnforcedPause(_) => "it is paused",
        ExpectedPause(_) => "it is not paused",
        InexactTransfer(_) => "the token keeps a fee, so less would arrive than is credited",
        IsClosed(_) => "it is closed, as the venue is over",
        NoBondLeft(_) => "nothing is left of that bond",
        NotAMember(_) => "this key is neither a signer's nor the custodian's",
        NotAnnounced(_) => "those terms are not the ones that were announced",
        NotClosed(_) => "it is not closed",
        NotOnTheList(_) => "that claim is not on its final list",
        NotSettled(_) => "it has no final list yet",
        NotTheCustodian(_) => "that needs the custodian's key",
        NothingToVeto(_) => "no change is pending that the custodian did not sign",
        OtherTerms(_) => "a payment with that id has other terms",
        PauseIsSpent(_) => "this member has used its pause, and the others have not given that back",
        ReentrancyGuardReentrantCall(_) => "the token called back into it",
        ZeroAmount(_) => "the amount is zero",
        CheckpointUnorderedInsertion(_)
        | InvalidShortString(_)
        | SafeCastOverflowedUintDowncast(_)
        | StringTooLong(_) => {
            return format!("its library failed, with {refusal:?}");
        }
    };
    fixed.into()
}
