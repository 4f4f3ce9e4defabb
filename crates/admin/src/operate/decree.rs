//! `quillmark decree`: the trustee replaces a key, or replaces, adds or retires a relay. It is signed on a machine with no
//! network, and posted from any other.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use qm_home::card::Card;
use qm_home::folder::{Folder, Via, read_text, read_venue};
use qm_home::output::{self, remark, tell};
use qm_home::reader::Reader;
use qm_primitives::{Signed, encode};
use qm_protocol::{Appointment, Decree, Move, RelayId, Transaction};

#[derive(clap::Args)]
pub struct Decrees {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Print a decree that gives a post to a new key, or adds or retires a relay. This calls nobody
    Sign {
        /// The trustee's folder
        folder: PathBuf,
        /// The public.json of the new price source, custodian, second auditor, relay or trustee
        #[arg(required_unless_present = "retire_relay")]
        keys: Option<PathBuf>,
        /// For a relay, the place of the one that it replaces, from 0, as `quillmark status` shows it
        #[arg(long, value_name = "PLACE")]
        relay: Option<u16>,
        /// For a relay: add it to those that the venue has
        #[arg(long, conflicts_with = "relay")]
        add_relay: bool,
        /// Retire the relay at this place, once its traders have moved to others
        #[arg(long, value_name = "PLACE", conflicts_with_all = ["keys", "relay", "add_relay"])]
        retire_relay: Option<u16>,
        /// The next decree's number, which `quillmark status` shows
        #[arg(long)]
        number: u64,
    },
    /// Put a signed decree on the ledger. It needs no key, and is safe to repeat
    Post {
        /// What `quillmark decree sign` printed
        file: PathBuf,
        /// The venue's genesis file
        #[arg(long, env = "QUILLMARK_GENESIS", default_value = "genesis.json")]
        genesis: PathBuf,
    },
}

impl Decrees {
    pub async fn run(self) -> Result<()> {
        match self.step {
            Step::Sign { folder, keys, relay, add_relay, retire_relay, number } => {
                let appointment = match retire_relay {
                    Some(place) => Appointment::RetiredRelay(RelayId(place)),
                    None => appointment(&keys.context("name a public.json")?, relay, add_relay)?,
                };
                sign(&Folder(folder), Decree { number, appointment })
            }
            Step::Post { file, genesis } => post(&file, &genesis).await,
        }
    }
}

fn appointment(card: &Path, relay: Option<u16>, is_added: bool) -> Result<Appointment> {
    Ok(match (Card::read(card)?, relay) {
        (Card::Relay(endpoint), _) if is_added => Appointment::AddedRelay(endpoint),
        _ if is_added => bail!("{} is not a relay's", card.display()),
        (Card::Prices(keys), None) => Appointment::PriceSource(keys.identity),
        (Card::Custodian(keys), None) => Appointment::Custodian { key: keys.own.identity, auditor: keys.auditor()? },
        (Card::Auditor(keys), None) => Appointment::SecondAuditor(keys.identity),
        (Card::Trustee(keys), None) => Appointment::Trustee(keys.identity),
        (Card::Relay(endpoint), Some(place)) => Appointment::Relay(RelayId(place), endpoint),
        (Card::Relay(_), None) => bail!("say which relay it replaces, with --relay, or add it with --add-relay"),
        (_, Some(_)) => bail!("{} is not a relay's", card.display()),
        (_, None) => {
            bail!(
                "a decree names a new price source, custodian, second auditor, relay or trustee, and {} is none",
                card.display()
            )
        }
    })
}

fn sign(folder: &Folder, decree: Decree) -> Result<()> {
    let venue = folder.venue()?;
    ensure!(venue.genesis.trustee.is_some(), "this venue has no trustee. A successor can have one");
    if let Appointment::Relay(RelayId(place), _) | Appointment::RetiredRelay(RelayId(place)) = decree.appointment {
        // Each earlier decree may have added one.
        let places = decree.number.saturating_add(venue.genesis.relays.len() as u64);
        ensure!(u64::from(place) < places, "the venue has no relay{place}");
    }
    let signed = folder.secrets()?.identity.sign(&venue.id, decree);
    remark!("You have signed {}. Anybody can now give it to `quillmark decree post`.", signed.body);
    Ok(output::print(&(hex::encode(encode(&signed)) + "\n"))?)
}

async fn post(file: &Path, genesis: &Path) -> Result<()> {
    let signed = hex::decode(read_text(file)?.trim()).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
    let signed: Signed<Decree> = signed.with_context(|| {
        format!("{} must hold only the hex digits that `quillmark decree sign` printed", file.display())
    })?;
    let (decree, venue) = (signed.body.clone(), read_venue(genesis)?);
    let mut reader = Reader::connect(&venue, Via::new()).await?;
    let next = reader.ledger.posts().next_decree;
    ensure!(
        decree.number <= next,
        "nothing was sent: the ledger's next decree is number {next}, and not {}",
        decree.number
    );
    if decree.number == next {
        let transaction = Transaction::Decree(signed);
        reader.ledger.check(&transaction).with_context(|| format!("the ledger would not take {decree}"))?;
        reader.submit(transaction).await?;
    }
    let posts = reader.ledger.posts();
    let place = match &decree.appointment {
        Appointment::AddedRelay(added) => posts.relays.staying(&venue.genesis).find(|it| it.1 == added).map(|it| it.0),
        Appointment::RetiredRelay(id) => Some(*id),
        _ => None,
    };
    let stage = place.and_then(|id| posts.relays.moves.get(&id));
    let holds = match &decree.appointment {
        Appointment::PriceSource(key) => posts.price_source == *key,
        Appointment::Custodian { key, .. } => posts.custodian == *key,
        Appointment::SecondAuditor(key) => posts.auditors.contains(key),
        Appointment::Relay(id, endpoint) => posts.relays.replaced.get(id) == Some(endpoint),
        Appointment::Trustee(key) => posts.trustee == Some(*key),
        Appointment::AddedRelay(_) => place.is_some(),
        Appointment::RetiredRelay(_) => matches!(stage, Some(Move::Leaving(_) | Move::Vacant)),
    };
    ensure!(holds, "NOT IN FORCE: {decree}. The ledger's next decree is number {}", posts.next_decree);
    tell!("In force: {decree}.");
    match (place, stage, stage.and_then(|it| it.ends())) {
        (Some(id), Some(Move::Joining(_)), Some(ends)) => {
            tell!("It is relay{}. Traders come to it until slot {ends}.", id.0);
        }
        (_, Some(Move::Leaving(_)), Some(ends)) => tell!("Keep it running until slot {ends}, while its traders move."),
        _ => {}
    }
    Ok(())
}
