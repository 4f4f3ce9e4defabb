//! `quillmark decree`: the trustee replaces a key or a relay. It is signed on a machine with no network, and posted from
//! any other.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use qm_home::card::Card;
use qm_home::folder::{Folder, Via, read_text, read_venue};
use qm_home::output::{self, remark, tell};
use qm_home::reader::Reader;
use qm_primitives::{Signed, encode};
use qm_protocol::{Appointment, Decree, RelayId, Transaction};

#[derive(clap::Args)]
pub struct Decrees {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Print a decree that gives a post to a new key. This calls nobody
    Sign {
        /// The trustee's folder
        folder: PathBuf,
        /// The public.json of the new price source, custodian, second auditor, relay or trustee
        keys: PathBuf,
        /// For a relay, the place in the genesis file that it takes, from 0
        #[arg(long, value_name = "PLACE")]
        relay: Option<u16>,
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
            Step::Sign { folder, keys, relay, number } => {
                sign(&Folder(folder), Decree { number, appointment: appointment(&keys, relay)? })
            }
            Step::Post { file, genesis } => post(&file, &genesis).await,
        }
    }
}

fn appointment(card: &Path, relay: Option<u16>) -> Result<Appointment> {
    Ok(match (Card::read(card)?, relay) {
        (Card::Prices(keys), None) => Appointment::PriceSource(keys.identity),
        (Card::Custodian(keys), None) => Appointment::Custodian { key: keys.own.identity, auditor: keys.auditor()? },
        (Card::Auditor(keys), None) => Appointment::SecondAuditor(keys.identity),
        (Card::Trustee(keys), None) => Appointment::Trustee(keys.identity),
        (Card::Relay(endpoint), Some(place)) => Appointment::Relay(RelayId(place), endpoint),
        (Card::Relay(_), None) => bail!("say which relay it replaces, with --relay"),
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
    if let Appointment::Relay(RelayId(place), _) = decree.appointment {
        ensure!(usize::from(place) < venue.genesis.relays.len(), "the venue has no relay{place}");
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
    let holds = match &decree.appointment {
        Appointment::PriceSource(key) => posts.price_source == *key,
        Appointment::Custodian { key, .. } => posts.custodian == *key,
        Appointment::SecondAuditor(key) => posts.auditors.contains(key),
        Appointment::Relay(id, endpoint) => posts.relays.replaced.get(id) == Some(endpoint),
        Appointment::Trustee(key) => posts.trustee == Some(*key),
    };
    ensure!(holds, "NOT IN FORCE: {decree}. The ledger's next decree is number {}", posts.next_decree);
    tell!("In force: {decree}.");
    Ok(())
}
