//! `quillmark acknowledge`: an operator owns to its machines' takeovers, which ends their alarm.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use qm_home::folder::Folder;
use qm_home::output::tell;
use qm_home::reader::Reader;
use qm_ledger::{Ledger, Machines};
use qm_primitives::{NodeId, VerifyingKey};
use qm_protocol::{Acknowledgement, Transaction};

#[derive(clap::Args)]
pub struct Acknowledge {
    /// The folder that `quillmark keygen acknowledger` made
    folder: PathBuf,
    /// The node's seat, from 0 to 6
    #[arg(long)]
    seat: usize,
    /// The last takeover to acknowledge. Without it, those that await that are only listed
    #[arg(long, value_name = "NUMBER")]
    takeover: Option<u32>,
}

impl Acknowledge {
    pub async fn run(self) -> Result<()> {
        let seat = NodeId::new(self.seat).context("--seat: from 0 to 6")?;
        let folder = Folder(self.folder);
        let (venue, key) = (folder.usual_venue()?, folder.secrets()?.identity);
        let mut reader = Reader::connect(&venue, folder.config()?.via).await?;
        let operator = reader.ledger.latest_epoch().nodes[seat.index()].endpoint.key;
        let machines = enrolled(&reader.ledger, seat, &operator, key.public())?;
        if let Some(number) = self.takeover.filter(|&number| number > machines.acknowledged) {
            ensure!(number <= machines.count(), "{seat} has had only {} takeovers", machines.count());
            let covered = machines.unacknowledged().filter(|(takeover, _)| takeover.number <= number);
            let covered = Vec::from_iter(covered.map(qm_web::health::describe_takeover));
            let signed = key.sign(&venue.id, Acknowledgement { operator, number });
            reader.submit(Transaction::Acknowledgement(signed)).await?;
            let is_taken = |it: &Ledger| it.machines(&operator).is_some_and(|it| it.acknowledged >= number);
            reader.until(|it| is_taken(it).then_some(()).ok_or("reading up to the acknowledgement".into())).await?;
            covered.iter().for_each(|takeover| tell!("Acknowledged: {takeover}."));
        }
        let machines = enrolled(&reader.ledger, seat, &operator, key.public())?;
        let waiting = Vec::from_iter(machines.unacknowledged().map(qm_web::health::describe_takeover));
        match (machines.count() - machines.acknowledged) as usize - waiting.len() {
            0 if waiting.is_empty() => tell!("No takeover of {seat} awaits acknowledgement."),
            0 => {}
            earlier => {
                tell!("Not acknowledged: {earlier} earlier takeovers, which only the ledger's blocks still show.")
            }
        }
        waiting.iter().for_each(|takeover| tell!("Not acknowledged: {takeover}."));
        Ok(())
    }
}

fn enrolled<'a>(ledger: &'a Ledger, seat: NodeId, operator: &VerifyingKey, own: VerifyingKey) -> Result<&'a Machines> {
    match ledger.machines(operator) {
        Some(machines) if machines.acknowledger == own => Ok(machines),
        Some(_) => {
            bail!("{seat} has another acknowledger. If that is your node, and you enrolled no other, its key is stolen")
        }
        None => bail!("{seat} has no acknowledger: name this one in the node's config.toml, and restart it"),
    }
}
