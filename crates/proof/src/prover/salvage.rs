//! Finishing a proof without its provers.
//!
//! Once an opening is counted, one prover that falls silent would waste it. But a prover's columns and salts are only
//! shares, which any five nodes can work out. All that nobody else can know is its Merkle paths, and those reveal
//! nothing. So in a **guarded** proof the crew announces its paths before it asks for the permit.
//!
//! If the job then fails, an inquiry plays it again up to the same queries, opens those same columns, and puts the
//! very proof together that the crew would have made. That uses no more of any padding. If a member's true columns do
//! not fit its paths, it committed to something else or announced false paths, and every inquirer sees that.

use qm_mpc::{Announcement, Fault};
use qm_primitives::{NodeSet, Word, encode};

use super::Prover;
use super::opening::Argued;
use crate::commitment::{Commitment, Opening, Paths, SALT};

impl Prover<'_> {
    /// Tells the crew the paths to `queries` in the secret blocks, and gives every member's.
    pub(super) async fn announce_paths(
        &mut self,
        argued: &Argued,
        queries: &[usize],
    ) -> Result<Vec<Vec<Paths>>, Fault> {
        // Two liars in a triple can move the queries and leave the opened words as they are. An inquiry must then fall
        // out of step, or it would open other columns than were counted, and find fault with the third member's paths.
        self.link.absorb(&Vec::from_iter(queries.iter().map(|&query| query as u64)));
        let (params, are_given) = (&self.setting.params, self.link.announcements_are_fixed());
        let secret = argued.blocks.iter().filter(|it| it.block.shape(params).secret && !are_given);
        let own = encode(&Vec::from_iter(secret.map(|block| block.unsalted_paths(params, queries))));
        let own_length = own.len();
        // A longer announcement might be left out of the record, and no inquiry could then get past it.
        let read = |Announcement { header, bytes }: &Announcement| {
            let paths = borsh::from_slice(bytes).ok().filter(|_| are_given || bytes.len() == own_length);
            paths.ok_or(Fault::Spoilt(header.body.author.into()))
        };
        self.link.announce(own).await?.iter().map(read).collect()
    }

    /// In an inquiry, gives what each member of the failed crew should have shown.
    pub(super) async fn salvage(
        &mut self,
        argued: &Argued,
        queries: &[usize],
        paths: Vec<Vec<Paths>>,
    ) -> Result<Vec<Vec<Opening>>, Fault> {
        let (params, mut shares) = (&self.setting.params, Vec::new());
        for Commitment { block, .. } in argued.blocks.iter().filter(|it| it.block.shape(params).secret) {
            shares.extend(block.columns(params, queries).iter().copied().chain(block.salts_at(queries)));
        }
        let opened = self.link.salvage(shares).await?;

        let public = |it: &Commitment| (!it.block.shape(params).secret).then(|| it.open(params, queries));
        let public = Vec::from_iter(argued.blocks.iter().map(public));
        let openings_of = |rank, mut shares: &[Word], paths: Vec<Paths>| -> Option<Vec<Opening>> {
            let mut paths = paths.into_iter();
            let each = argued.roots_of(rank).zip(&public).map(|((shape, root), public)| {
                if public.is_some() {
                    return public.clone();
                }
                let mut take = |each: usize| shares.split_off(..each * queries.len()).map(|words| words.to_vec());
                let (columns, salts) = (take(shape.rows())?, take(SALT)?);
                let paths = paths.next()?.salted(salts.into());
                paths.show(params, &root, shape, queries, &columns).then(|| Opening { columns: columns.into(), paths })
            });
            each.collect()
        };
        let (mut members, mut exposed) = (Vec::new(), NodeSet::EMPTY);
        for ((rank, node), paths) in argued.instance.crew.iter().enumerate().zip(paths) {
            match openings_of(rank, &opened.share(node), paths) {
                Some(openings) => members.push(openings),
                None => exposed.insert(node),
            }
        }
        if exposed.is_empty() { Ok(members) } else { Err(Fault::Exposed(exposed)) }
    }
}
