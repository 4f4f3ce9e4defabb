//! What the custodian is told of its transfers. `qm_custody` decides, and this puts it into words.

use std::collections::BTreeMap;

use anyhow::{Error, Result, anyhow, ensure};
use qm_api::Listing;
use qm_audit::list_slots as list;
use qm_custody::{
    Books, Clash, Fate, Hold, Item, Numbers, Review, Settlement, Sums, Told, WindingUp, is_for_vault, is_unnamed,
    new_keys,
};
use qm_ledger::{Instructed, Ledger};
use qm_market::{Direction, Holding, Transfer};
use qm_protocol::{Command, Instruction, Measure, VoucherId};

use super::consent::{describe, describe_transfer};

pub const SAFE_TO_REPEAT: &str = "It is safe to repeat the command";
const MAY_BE_BEHIND: &str = "THESE BOOKS MAY BE BEHIND, as the ledger has an instruction that was not given from them. Make \
                             sure that this was not paid from other ones";
const PAID_ELSEWHERE: &str = "The ledger has its payment, and these books do not: they are behind, or that command was \
                              killed. Check with your bank whether it was paid";

/// How a withdrawal may have gone out.
fn gone_out(item: &Item) -> String {
    match item.voucher.filter(|_| item.told == Told::ByVoucher) {
        Some(id) => format!("voucher {id} may have been paid"),
        None => "you were told to pay it".into(),
    }
}

pub fn paid_and_void(item: &Item) -> String {
    let remedy = "A successor debits it again, and the last resort takes it off the final balances";
    format!("{}, and a halt has since voided it. {remedy}", gone_out(item))
}

pub fn paid_and_not_debited(item: &Item) -> String {
    format!("{} before a halt voided its first debit. If you paid, the account OWES YOU that", gone_out(item))
}

/// The error of a transfer that is neither new nor a repeat.
pub fn clash(ledger: &Ledger, clash: Clash, transfer: Transfer) -> Error {
    let (account, next) = (transfer.account, ledger.used_numbers(transfer.account).next());
    let why = match clash {
        Clash::Reference(taken) => {
            format!("that reference has other terms. The ledger has {}", describe_transfer(ledger, &taken))
        }
        Clash::Twin(taken) => format!(
            "the ledger has {}. It is from before references, or the books lack its own, so this may be a repeat. If your \
             bank's records show another payment, add --never-credited, or in JSON \"never_credited\": true",
            describe_transfer(ledger, &taken)
        ),
        Clash::Number => format!(
            "{account} has used this consent's number for other terms, or left it far behind. If `transfers` shows that \
             another consent was for the same withdrawal, use that one. If not, its owner must give a new consent, whose \
             number will be {next}"
        ),
        Clash::Venue => {
            "the consent is for another venue, and no predecessor took it on these terms. Check the account and \
                         the amount, or have its owner give a new one"
                .into()
        }
        Clash::Lacking(count) => {
            let last_way =
                if transfer.direction == Direction::Deposit { ". If none has them, see --never-credited" } else { "" };
            format!(
                "this may be among {count} old transfers that the books lack. Give --archive, to read them from there{last_way}"
            )
        }
    };
    anyhow!("nothing was sent: {why}")
}

/// Why nothing may be paid, and what to do about it.
pub fn unaccepted(numbers: &Numbers) -> String {
    format!(
        "UNKNOWN DEPOSIT: pay nothing. The ledger has deposits that were not given from these books (instructions: {}), \
         so the custodian's key may have been copied. `quillmark custodian FOLDER transfers` lists them. An account's \
         new key counts as one, and `quillmark status` lists those. If you hold \
         the money for one, as after a restore of the books, repeat its `deposit`, or run `quillmark custodian FOLDER \
         accept NUMBER --by NAME --reason WHY`",
        list(numbers)
    )
}

/// The lines of `custodian accept`, for the instructions that it has freed.
pub fn accepted(books: &Books, ledger: &Ledger, mut freed: Numbers) -> Vec<String> {
    let transfers = books.fates(ledger).into_iter().map(|(number, (it, _))| (number, describe_transfer(ledger, &it)));
    let keys = new_keys(ledger).map(|(account, new)| {
        let rekey = Instruction::new(new.sequence, Command::Measure(Measure::Rekey(account, new.keys.clone())));
        (new.sequence, describe(ledger, &rekey))
    });
    let mut lines = Vec::new();
    for (number, in_words) in transfers.chain(keys) {
        if freed.contains(&number) {
            freed.remove(number..=number);
            lines.push(format!("Accepted, and recorded: {in_words}"));
        }
    }
    if !freed.is_empty() {
        lines.push(format!("Accepted UNSEEN, as the ledger has forgotten them: instructions {}", list(&freed)));
    }
    lines
}

/// For a debit in a venue that has a vault.
pub fn by_vault(id: Option<VoucherId>) -> String {
    let id = id.map(|id| format!(", with the id 0x{}", id.0)).unwrap_or_default();
    format!("The vault pays it once its signers have verified it{id}. Pay nothing yourself")
}

/// Why nothing may be paid.
pub fn refusal(hold: &Hold) -> Error {
    match hold {
        Hold::Unaccepted(numbers) => anyhow!(unaccepted(numbers)),
        Hold::Unverified(why) => {
            anyhow!("NOT VERIFIED: pay nothing. Your auditor has not verified every result up to there: {why}")
        }
        Hold::Stalled => {
            anyhow!("LEDGER STALLED: pay nothing yet. If it never moves again, the last resort lists what is owed")
        }
        Hold::NotDebited => anyhow!("NOT APPLIED: the venue has halted, and its final balances lack this. Pay nothing"),
        Hold::Uncountersigned(count) => anyhow!(
            "NOT VERIFIED: pay nothing yet. {count} of your auditors must still countersign it. Check that each is running \
             and healthy"
        ),
        Hold::ForVault => anyhow!("NO VOUCHER. {}", by_vault(None)),
        Hold::NoRecord => anyhow!("NO VOUCHER: the books lack its signatures. Give --archive, to read them from there"),
        Hold::Superseded => {
            anyhow!(
                "NO VOUCHER: it is debited, but the ledger has forgotten it, and so a newer auditor cannot countersign it"
            )
        }
        Hold::PaidEarlier => {
            anyhow!("NO VOUCHER: you were told to pay this before there were vouchers. Do not pay it again")
        }
        Hold::MayBePaidEarlier => {
            anyhow!("NO VOUCHER: it is from before there were vouchers, and may have been paid then")
        }
    }
}

/// The error of a `withdraw` whose debit the ledger has.
pub fn no_voucher(hold: &Hold, number: u64, id: VoucherId) -> Error {
    match hold {
        Hold::Superseded => {
            anyhow!("{}. If your bank has no payment with the id {id}, make one by hand", refusal(hold))
        }
        Hold::MayBePaidEarlier => anyhow!(
            "{}. If your bank has no payment for instruction {number}, make one by hand, with the id {id}",
            refusal(hold)
        ),
        _ => refusal(hold),
    }
}

/// The lines of `custodian transfers`.
pub fn transfers(review: &Review<'_>) -> Vec<String> {
    let (Review { ledger, books, report, .. }, mut lines, mut last_verified) = (review, Vec::new(), None);
    for item in review.items() {
        let fate = match (item.fate, item.instructed.transfer.direction) {
            (Fate::Waiting, _) => "waiting".into(),
            (Fate::Unreleased(slot), _) => format!("waiting for the verdict from slot {slot}"),
            (Fate::NotCovered(slot), _) if item.told != Told::Nobody => {
                format!("NOT COVERED in slot {slot}: {}", paid_and_not_debited(&item))
            }
            (Fate::NotCovered(slot), _) => format!("NOT COVERED in slot {slot}"),
            (Fate::Void, _) if item.told != Told::Nobody => format!("NOT APPLIED: {}", paid_and_void(&item)),
            (Fate::Void, _) => "NOT APPLIED, as the venue has halted".into(),
            (Fate::Done(slot), Direction::Deposit) => format!("credited in slot {slot}"),
            (Fate::Done(slot), Direction::Withdrawal) => {
                last_verified = last_verified.max(report.vouches_for(slot).ok().map(|()| slot));
                let verified = format!("covered in slot {slot}, and verified");
                let issued = if books.has_issued(item.instructed.sequence) { "was" } else { "has not been" };
                let voucher = item.voucher.map(|id| format!("Voucher {id} {issued} printed here")).unwrap_or_default();
                match (item.told, review.may_issue(&item)) {
                    (_, Err(Hold::ForVault)) => format!("covered in slot {slot}. {}", by_vault(item.voucher)),
                    (Told::Here, _) => format!("{verified}. You were told to pay it"),
                    (Told::Elsewhere, _) => format!("covered in slot {slot}. {PAID_ELSEWHERE}"),
                    _ if books.has_issued(item.instructed.sequence) => format!("{verified}. {voucher}"),
                    (_, Err(Hold::Unaccepted(_))) => format!("HELD by an unknown deposit. Debited in slot {slot}"),
                    (_, Err(Hold::Unverified(why))) => {
                        format!("NOT VERIFIED, so do not pay. Debited in slot {slot}, but {why}")
                    }
                    _ if item.books_may_be_behind => format!("covered in slot {slot}. {MAY_BE_BEHIND}"),
                    (_, Err(Hold::MayBePaidEarlier)) => {
                        format!("covered in slot {slot}. No command here has said to pay it")
                    }
                    (Told::Nobody, _) => format!("covered in slot {slot}. Its voucher awaits an auditor's signature"),
                    (Told::ByVoucher, _) => format!("{verified}. {voucher}"),
                }
            }
        };
        let origin = origin(review, &item).map(|origin| format!(". {origin}")).unwrap_or_default();
        lines.push(format!("{}: {fate}{origin}", describe_transfer(ledger, &item.instructed)));
        lines.extend(books.reference(&item.instructed).map(|text| format!("  reference {text:?}")));
    }
    for accepted in report.accepted.iter().filter(|it| Some(it.first) <= last_verified) {
        let first = accepted.first;
        lines.push(format!("What is verified from slot {first} on rests on a gap that was accepted: {accepted}"));
    }
    lines.extend(books.displaced(ledger).iter().map(|signed| displaced(books, ledger, signed)));
    for instructed in books.unsent(ledger) {
        let (what, reference) = (describe_transfer(ledger, &instructed), reference(books, &instructed));
        lines.push(format!("{what}: signed, and not on the ledger yet. {SAFE_TO_REPEAT}{reference}"));
    }
    lines
}

fn reference(books: &Books, instructed: &Instructed) -> String {
    books.reference(instructed).map(|text| format!(". Its reference is {text:?}")).unwrap_or_default()
}

/// For a deposit that was not given from these books.
fn origin(review: &Review<'_>, item: &Item) -> Option<String> {
    let Item { instructed, .. } = item;
    if review.unaccepted().contains(&instructed.sequence) {
        return Some("UNKNOWN DEPOSIT: it was not given from these books".into());
    }
    let is_foreign_deposit = instructed.transfer.direction == Direction::Deposit
        && !review.books.signed(instructed.sequence).contains(instructed);
    let accepted = review.books.acceptance(instructed.sequence).filter(|_| is_foreign_deposit)?;
    Some(format!(
        "Not given from these books, and accepted by {:?} at {}: {:?}",
        accepted.by, accepted.at, accepted.reason
    ))
}

/// For a transfer whose number went to another. Before deposits had names, a repeat from other books looked like an
/// equal deposit.
pub fn displaced(books: &Books, ledger: &Ledger, signed: &Instructed) -> String {
    let what = describe_transfer(ledger, signed);
    let is_equal = books.fate(ledger, signed.sequence).is_some_and(|(taken, _)| taken.transfer == signed.transfer);
    if is_equal && is_unnamed(ledger, signed.sequence) {
        return format!(
            "TAKEN ONCE, from other books: {what}. If that was a repeat of the one that was signed here, nothing more \
             is owed. Find out whether the two were for the same money."
        );
    }
    let advice = match signed.transfer.direction {
        Direction::Deposit => {
            "Unless it was credited as another instruction, any money that you took for it is in no balance"
        }
        Direction::Withdrawal => "Pay nothing for it",
    };
    format!("NEVER TAKEN, as its number went to another: {what}. {advice}{}.", reference(books, signed))
}

/// The lines beside the last resort's table: every transfer, but for the books' own deposits that were credited.
pub fn final_transfers(review: &Review<'_>, wound_up: &WindingUp) -> Vec<String> {
    let (Review { ledger, books, .. }, mut lines) = (review, Vec::new());
    let listing = Listing::now(&ledger.venue().genesis, ledger.catalog());
    for (item, settlement) in &wound_up.transfers {
        let (Transfer { account, holding, .. }, origin) = (item.instructed.transfer, origin(review, item));
        let (has_vault, is_vaults) = (ledger.vault().is_some(), is_paid_by_vault(ledger, item));
        let mut words = vec![match *settlement {
            Settlement::Credited if origin.is_none() => continue,
            Settlement::Credited => "credited".into(),
            _ if is_vaults => left_to_vault(&listing, item, *settlement),
            Settlement::Recovered { .. } if has_vault => format!(
                "{}, and its debit was voided. The vault pays the whole balance, so pay nothing for it. If you have paid it, \
                 {account} OWES YOU that",
                gone_out(item)
            ),
            Settlement::Owed(debited) => {
                let hold = review.may_pay(debited).err();
                let owed =
                    if matches!(hold, Some(Hold::Unaccepted(_))) { "HELD by an unknown deposit" } else { "OWED" };
                let mut words = debited.map_or(format!("{owed}. It was never applied"), |slot| {
                    format!("{owed}. It was debited in slot {slot}, and has had no voucher")
                });
                words.extend(item.voucher.map(|id| format!(". Pay it with the id {id}")));
                if debited.is_some() && item.books_may_be_behind {
                    words += &format!(". {MAY_BE_BEHIND}");
                }
                if let Some(Hold::Unverified(why)) = hold {
                    words += &format!(". NOT VERIFIED: {why}");
                }
                words
            }
            Settlement::Paid(slot) if item.told == Told::ByVoucher => {
                let issued = if books.has_issued(item.instructed.sequence) { "was" } else { "was not" };
                format!("{}. It was debited in slot {slot}, and {issued} printed here", pay_once(item))
            }
            Settlement::Paid(slot) => {
                let told = if item.told == Told::Here { ", and you were told to pay it" } else { "" };
                format!("PAID. It was debited in slot {slot}{told}")
            }
            Settlement::Recovered { taken, short } => {
                let [taken, owes] = [taken, short].map(|it| listing.amount(holding, it));
                let (paid, if_paid) = match item.told {
                    Told::ByVoucher if short == 0 => (format!("{}. Its debit was voided", pay_once(item)), ""),
                    Told::ByVoucher => (
                        format!("{}, but only {taken}. Its debit was voided", pay_once(item)),
                        " if the whole was paid",
                    ),
                    _ => ("PAID, and then voided".into(), ""),
                };
                let words = format!("{paid}. So {taken} is taken off its balance in this table");
                if short == 0 { words } else { format!("{words}, and {account} OWES YOU {owes}{if_paid}") }
            }
            Settlement::Nothing => match item.fate {
                Fate::NotCovered(_) => "NOT COVERED".into(),
                Fate::Void if item.books_may_be_behind => format!("never applied, or voided. {MAY_BE_BEHIND}"),
                _ => "never applied".into(),
            },
        }];
        let is_due = matches!(settlement, Settlement::Owed(Some(_))) || item.told == Told::ByVoucher;
        let terms = books.terms(ledger, &item.instructed).filter(|_| is_due && !is_vaults);
        words.extend(terms.map(|terms| format!("Its payee is {:?}", terms.payee.text)));
        words.extend(origin.into_iter().chain((item.told == Told::Elsewhere).then(|| PAID_ELSEWHERE.into())));
        lines.push(format!("{}: {}.", describe_transfer(ledger, &item.instructed), words.join(". ")));
    }
    lines.extend(books.displaced(ledger).iter().map(|signed| displaced(books, ledger, signed)));
    for instructed in books.unsent(ledger) {
        let advice = match instructed.transfer.direction {
            Direction::Deposit => "If you have the money, give it back",
            Direction::Withdrawal => "Pay nothing for it",
        };
        let what = describe_transfer(ledger, &instructed);
        lines.push(format!("{what}: NOT ON THE LEDGER, and in none of these sums. {advice}."));
    }
    lines
}

/// A vault pays back every deposit that was not applied, and pays the withdrawals that were given since the venue has had it.
fn is_paid_by_vault(ledger: &Ledger, Item { instructed, .. }: &Item) -> bool {
    match instructed.transfer.direction {
        Direction::Deposit => ledger.vault().is_some(),
        Direction::Withdrawal => is_for_vault(ledger, instructed.sequence),
    }
}

fn left_to_vault(listing: &Listing, item: &Item, settlement: Settlement) -> String {
    let id = item.voucher.map(|id| format!(", with the id 0x{}", id.0)).unwrap_or_default();
    match settlement {
        Settlement::Owed(Some(slot)) | Settlement::Paid(slot) => {
            format!("debited in slot {slot}. THE VAULT has paid it, or will{id}")
        }
        Settlement::Owed(None) | Settlement::Credited => "never applied. THE VAULT pays it with the balance".into(),
        Settlement::Recovered { taken, .. } => format!(
            "its debit was voided, and {} is taken off its balance in this table. THE VAULT has paid it, or pays that with \
             the balance",
            listing.amount(item.instructed.transfer.holding, taken)
        ),
        Settlement::Nothing if matches!(item.fate, Fate::NotCovered(_)) => "NOT COVERED".into(),
        Settlement::Nothing => {
            "never applied, or voided. If THE VAULT has paid it, it takes that off the balance".into()
        }
    }
}

/// The last resort's last line, at a venue that has a vault. What a bank owed before the venue got that is still the bank's.
pub fn who_pays(ledger: &Ledger, wound_up: &WindingUp) -> Option<String> {
    ledger.vault()?;
    let (listing, mut own) = (Listing::now(&ledger.venue().genesis, ledger.catalog()), BTreeMap::<_, [u64; 2]>::new());
    for (item, settlement) in wound_up.transfers.iter().filter(|(item, _)| !is_paid_by_vault(ledger, item)) {
        let Transfer { holding, amount, .. } = item.instructed.transfer;
        match settlement {
            Settlement::Owed(_) => own.entry(holding).or_default()[0] += amount,
            Settlement::Paid(_) if item.told == Told::ByVoucher => own.entry(holding).or_default()[1] += amount,
            _ => {}
        }
    }
    let sums = Vec::from_iter(own.into_iter().map(|(holding, sums)| {
        let [owed, vouchers] = sums.map(|sum| listing.amount(holding, sum));
        format!("{}: owed {owed} + vouchers {vouchers}", listing.holding(holding))
    }));
    Some(match sums.is_empty() {
        true => "PAY NOTHING YOURSELF: the vault pays all of this, once its members have run `wind-up`.".into(),
        false => format!(
            "PAY ONLY the withdrawals from before the vault, as their lines say, and no voucher twice ({}). The vault pays \
             the balances and the rest, once its members have run `wind-up`.",
            sums.join("; ")
        ),
    })
}

fn pay_once(item: &Item) -> String {
    let id = item.voucher.map(|id| id.to_string()).unwrap_or_default();
    format!("VOUCHER {id}. Pay it unless your bank has a payment with that id")
}

/// The sum for each holding. It fails if one does not add up.
pub fn final_sums(ledger: &Ledger, wound_up: &WindingUp) -> Result<Vec<String>> {
    let listing = Listing::now(&ledger.venue().genesis, ledger.catalog());
    let in_words = |(&holding, sums): (&Holding, &Sums)| {
        let Sums { opening, deposits, balances, owed, vouchers, paid, overpaid } = *sums;
        let [opening, deposits, balances, owed, vouchers, paid, overpaid] =
            [opening, deposits, balances, owed, vouchers, paid, overpaid].map(|amount| listing.amount(holding, amount));
        let name = listing.holding(holding);
        let came = format!("opening {opening} + deposits {deposits}");
        let went =
            format!("balances {balances} + owed {owed} + vouchers {vouchers} + paid {paid} - overpaid {overpaid}");
        ensure!(sums.add_up(), "{name} does not add up: {came} is not {went}");
        Ok(format!("{name}: {came} = {went}"))
    };
    wound_up.sums.iter().map(in_words).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qm_audit::Report;
    use qm_custody::{Acceptance, Course};
    use qm_ledger::testing::Stage;
    use qm_market::{Account, Balances, Slot, TraderId};
    use qm_protocol::estate::Estate;
    use qm_protocol::{Accusation, Command};

    use super::*;

    const TRADER: Account = Account::Trader(TraderId(0));

    fn transfer(stage: &mut Stage, direction: Direction, amount: u64) {
        let owner = Vec::from_iter((direction == Direction::Withdrawal).then(|| stage.keyring.trader(0)));
        let transfer = Transfer { account: TRADER, holding: Holding::Cash, amount, direction };
        stage.block(vec![stage.instruct(stage.named(transfer), &owner)]);
        stage.slots(2);
    }

    /// Every account has its opening 1,000, but for the trader. Gives the trader's balance, and all that is said.
    fn wind_up_as_they_are(stage: &Stage, books: &Books, cash: u64) -> Result<(u64, String)> {
        let opening = |account| Balances { cash: if account == TRADER { cash } else { 1000 }, ..Balances::default() };
        let balances = Vec::from_iter(stage.ledger.accounts().map(|(account, _)| (account, opening(account))));
        let report = Report::default();
        let review = Review::new(&stage.ledger, books, &report, Course::Over);
        let wound = WindingUp::new(&review, &balances, &[]);
        let last = Vec::from_iter(who_pays(&stage.ledger, &wound));
        let said = [final_transfers(&review, &wound), final_sums(&stage.ledger, &wound)?, last];
        Ok((wound.balances[&TRADER].cash, said.concat().join("\n")))
    }

    /// The same, once a person has accepted every deposit.
    fn wind_up(stage: &Stage, books: &Books, cash: u64) -> Result<(u64, String)> {
        wind_up_as_they_are(stage, &accepting_all(stage, books), cash)
    }

    fn accepting_all(stage: &Stage, books: &Books) -> Books {
        let mut accepting = books.clone();
        for (first, last) in books.unaccepted(&stage.ledger).into_iter().map(|numbers| numbers.into_inner()) {
            let acceptance =
                Acceptance { first, last, by: "dana".into(), reason: "in the bank".into(), at: "noon".into() };
            accepting.accept(&stage.ledger, acceptance).unwrap();
        }
        accepting
    }

    #[test]
    fn nothing_is_listed_as_owed_or_payable_beside_an_unknown_deposit() {
        let (mut stage, books) = (Stage::opened(), Books::default());
        transfer(&mut stage, Direction::Deposit, 5000);
        transfer(&mut stage, Direction::Withdrawal, 100);
        let queued = Transfer { account: TRADER, holding: Holding::Cash, amount: 7, direction: Direction::Deposit };
        stage.block(vec![stage.instruct(stage.named(queued), &[])]);
        let report = Report { covered: [0..=99].into(), ..Report::default() };
        let listed = |books| transfers(&Review::new(&stage.ledger, books, &report, Course::Moving)).join("\n");

        let (_, said) = wind_up_as_they_are(&stage, &books, 5900).unwrap();
        for said in [said, listed(&books)] {
            assert_eq!(said.matches("UNKNOWN DEPOSIT").count(), 2, "{said}");
            assert!(
                said.contains("from trader 0: HELD") && !said.contains("OWED") && !said.contains("and verified"),
                "{said}"
            );
        }
        let accepted = accepting_all(&stage, &books);
        let (_, said) = wind_up_as_they_are(&stage, &accepted, 5900).unwrap();
        assert_eq!(said.matches("OWED").count(), 2, "{said}");
        for said in [said, listed(&accepted)] {
            assert!(said.matches("accepted by \"dana\"").count() == 2 && !said.contains("HELD"), "{said}");
        }
    }

    #[test]
    fn a_withdrawal_that_is_debited_is_paid_or_owed_and_the_sums_fit_no_other_balance() {
        let mut stage = Stage::opened();
        let mut books = Books::default();
        transfer(&mut stage, Direction::Withdrawal, 100);
        stage.block(stage.countersignatures());
        transfer(&mut stage, Direction::Withdrawal, 200);
        transfer(&mut stage, Direction::Deposit, 50);
        books.note_issued(0);
        let ([issued, owed], (cash, said)) =
            ([0, 1].map(|it| stage.ledger.vouchers()[&it].id), wind_up(&stage, &books, 750).unwrap());
        assert!(cash == 750 && said.contains(&format!("1.00 cash from trader 0: VOUCHER {issued}")), "{said}");
        assert!(said.contains("2.00 cash from trader 0: OWED") && said.contains("NOT VERIFIED"), "{said}");
        assert!(said.contains(&format!("Pay it with the id {owed}")), "{said}");
        assert!(said.contains("opening 80.00 + deposits 0.50 = balances 77.50 + owed 2.00 + vouchers 1.00"), "{said}");
        assert!(wind_up(&stage, &books, 751).is_err());
    }

    #[test]
    fn each_line_says_whether_the_bank_or_the_vault_pays_it() {
        use qm_protocol::{
            Address, Arrival, Genesis, Operator, Payout, Sighting, Transaction, Vault, Venue, Withdrawal,
        };

        let mut stage = Stage::opened();
        transfer(&mut stage, Direction::Withdrawal, 100);
        stage.block(stage.countersignatures());
        stage.until(|ledger| ledger.backlog() == 0);
        let (address, keyring) = (Address([1; 20]), stage.keyring.clone());
        let witnesses = (1..=4).map(|it| keyring.auditor(it).identity.public()).collect();
        let mut genesis = stage.venue.genesis.clone().succeeding(stage.ledger.estate().unwrap());
        genesis.vault = Some(Vault { chain: 1, address: Address([9; 20]), witnesses });
        let mut stage = stage.successor(stage.ledger.estate().unwrap());
        stage.venue = Venue::new(genesis).unwrap().into();
        stage.ledger = Ledger::new(stage.venue.clone());
        let Genesis { nodes, terms, .. } = stage.venue.genesis.clone();
        let bond = |it: &Operator| Arrival {
            payer: address,
            holding: 0,
            is_bond: true,
            amount: terms.bond,
            beneficiary: it.endpoint.key.0,
        };
        let sighting = |witness| {
            let sighting = Sighting {
                witness,
                arrivals: (0..).zip(nodes.iter().map(bond)).collect(),
                paid: [].into(),
                untied: [].into(),
            };
            Transaction::Sighting(keyring.auditor(usize::from(witness) + 1).identity.sign(&stage.venue.id, sighting))
        };
        stage.block([0, 1, 2].map(sighting).into());
        let mut stage = stage.open();
        let (payee, expires) = (address.payee().digest(), qm_primitives::Time(u64::MAX));
        let withdrawal = Withdrawal { account: TRADER, holding: Holding::Cash, amount: 200, number: 9, payee, expires };
        for command in [Command::FixPayout(Payout { account: TRADER, address }), Command::Withdraw(withdrawal)] {
            stage.block(vec![stage.instruct(command, &[keyring.trader(0)])]);
        }
        stage.slots(3);
        for _ in ["before the auditors have signed", "and after"] {
            let (_, said) = wind_up(&stage, &Books::default(), 700).unwrap();
            let lines = Vec::from_iter(said.lines());
            assert!(lines[0].contains("1.00 cash from trader 0: VOUCHER") && lines[0].contains("Pay it"), "{said}");
            assert!(lines[1].contains("THE VAULT has paid it, or will") && !lines[1].contains("Pay it"), "{said}");
            assert!(said.contains("(cash: owed 0.00 + vouchers 1.00)") && !said.contains("PAY NOTHING"), "{said}");
            stage.block(stage.countersignatures());
        }
    }

    /// Takes over from it as from a venue of format 3, in which nothing was paid.
    fn upgraded(mut stage: Stage) -> Stage {
        stage.until(|ledger| ledger.backlog() == 0);
        let mut estate = Estate { format: 3, since_format_3: Default::default(), ..stage.ledger.estate().unwrap() };
        estate.money.unpaid = stage.ledger.vouchers().keys().copied().collect();
        stage.successor(estate).open()
    }

    #[test]
    fn a_deposit_that_was_cut_short_is_listed_until_one_with_its_name_is_taken() {
        let (mut stage, mut books) = (Stage::opened(), Books::default());
        transfer(&mut stage, Direction::Deposit, 50);
        let equal = books.fate(&stage.ledger, 0).unwrap().0;
        [Instructed { reference: 1, ..equal }, equal].into_iter().for_each(|signed| books.note_signed(signed));
        assert!(wind_up(&stage, &books, 1050).unwrap().1.contains("NEVER TAKEN"));
        transfer(&mut stage, Direction::Deposit, 50);
        assert!(!wind_up(&stage, &books, 1100).unwrap().1.contains("TAKEN"));
    }

    #[test]
    fn a_deposit_that_was_cut_short_stays_listed_when_another_instruction_takes_its_number() {
        let mut stage = Stage::opened();
        let mut books = Books::default();
        let mut sign = |sequence, amount, reference| {
            let transfer = Transfer { account: TRADER, holding: Holding::Cash, amount, direction: Direction::Deposit };
            books.note_signed(Instructed { sequence, transfer, reference });
        };
        // Number 0 goes to another deposit, 1 to no transfer, 2 to a rival's equal deposit, and 3 to a repeat.
        for (sequence, amount) in [(0, 7000), (0, 7000), (1, 8000), (2, 200), (3, 300)] {
            sign(sequence, amount, 77);
        }
        transfer(&mut stage, Direction::Deposit, 100);
        stage.block(vec![stage.instruct(Command::SetFloor(3), &[])]);
        transfer(&mut stage, Direction::Deposit, 200);
        transfer(&mut stage, Direction::Deposit, 300);
        for number in [0, 3] {
            books.note_signed(books.fate(&stage.ledger, number).unwrap().0);
        }
        let (_, said) = wind_up(&upgraded(stage), &books, 1600).unwrap();
        let listed = Vec::from_iter(said.lines().filter(|line| line.contains("TAKEN")));
        assert_eq!(listed.len(), 3, "{said}");
        let expected = [("NEVER TAKEN", " 70.00 cash"), ("NEVER TAKEN", " 80.00 cash"), ("TAKEN ONCE", " 2.00 cash")];
        for (line, (fate, amount)) in listed.iter().zip(expected) {
            assert!(line.starts_with(fate) && line.contains(amount), "{said}");
        }
    }

    /// They were copied after it was cut short, and lack the reference of its repeat.
    #[test]
    fn old_books_do_not_say_of_a_deposit_that_was_repeated_and_credited_that_it_was_never_taken() {
        let mut stage = Stage::opened();
        let mut backup = Books::default();
        transfer(&mut stage, Direction::Deposit, 50);
        let repeat = backup.fate(&stage.ledger, 0).unwrap().0;
        backup.note_signed(Instructed { reference: !repeat.reference, ..repeat });
        let (_, said) = wind_up(&upgraded(stage), &backup, 1050).unwrap();
        assert!(!said.contains("NEVER TAKEN") && said.contains("nothing more is owed"), "{said}");
    }

    /// Gives books that were copied just after the ledger took a withdrawal. The real ones went on to say "pay".
    fn backup_before_a_payment(stage: &mut Stage) -> Books {
        let mut backup = Books::default();
        transfer(stage, Direction::Withdrawal, 100);
        backup.note_signed(stage.ledger.settled_transfers().next().unwrap().instructed);
        backup
    }

    #[test]
    fn books_that_lack_a_later_instruction_from_before_vouchers_are_said_to_be_behind() {
        // In the last case they were put back and used, and only what came before the hole stays in doubt.
        for (later, cash, doubts) in [(0, 900, 0), (1, 950, 1), (2, 750, 1)] {
            let mut stage = Stage::opened();
            let mut backup = backup_before_a_payment(&mut stage);
            for (direction, amount) in [(Direction::Deposit, 50), (Direction::Withdrawal, 200)].into_iter().take(later)
            {
                transfer(&mut stage, direction, amount);
            }
            backup.note_taken(2);
            let (_, said) = wind_up(&upgraded(stage), &backup, cash).unwrap();
            assert_eq!(said.matches("BEHIND").count(), doubts, "{said}");
            assert_eq!(said.lines().next().unwrap().contains("BEHIND"), doubts > 0, "{said}");
        }
    }

    #[test]
    fn a_withdrawal_that_was_paid_after_the_last_backup_of_the_books_is_not_owed() {
        let mut stage = Stage::opened();
        let backup = backup_before_a_payment(&mut stage);
        stage.block(stage.countersignatures());
        let (_, said) = wind_up(&stage, &backup, 900).unwrap();
        assert!(!said.contains("OWED") && said.contains("owed 0.00 + vouchers 1.00"), "it would be paid twice: {said}");
    }

    #[test]
    fn a_withdrawal_that_was_paid_and_then_voided_is_not_given_back() {
        // The books are lost, and the ledger knows which vouchers may be out.
        let halted = |has_second_voucher| {
            let mut stage = Stage::opened();
            let accusation = Arc::new(Accusation::FalseProof(stage.false_proofs(Slot(1)).remove(0)));
            transfer(&mut stage, Direction::Withdrawal, 600);
            stage.block(stage.countersignatures());
            transfer(&mut stage, Direction::Deposit, 900);
            transfer(&mut stage, Direction::Withdrawal, 700);
            if has_second_voucher {
                stage.block(stage.countersignatures());
            }
            for validator in [0, 1] {
                stage.block(vec![stage.finding(validator, &accusation, true)]);
            }
            wind_up(&stage, &Books::default(), 1000).unwrap()
        };
        let (cash, said) = halted(false);
        assert!(cash == 400 && said.contains("7.00 cash from trader 0: never applied"), "{said}");
        let (cash, said) = halted(true);
        assert!(cash == 0 && said.contains("but only 4.00") && said.contains("trader 0 OWES YOU 3.00"), "{said}");
        assert!(said.contains("balances 70.00 + owed 9.00 + vouchers 13.00 + paid 0.00 - overpaid 3.00"), "{said}");
    }
}
