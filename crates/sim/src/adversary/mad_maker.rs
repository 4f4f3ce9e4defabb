//! A maker that gives each relay different rules under one number: out of bounds, for no asset, for the far future,
//! or in another maker's name.

use qm_market::{Account, Asset, MakerId, Slot};
use qm_protocol::{LedgerMessage, Message, Rules, Transaction};

use super::{Adversary, Scene, Sent};

#[derive(Default)]
pub struct MadMaker {
    signed: u32,
}

impl MadMaker {
    fn spoil(&mut self, mut rules: Rules) -> Rules {
        self.signed += 1;
        let quotes = rules.rules.iter_mut().flat_map(|rule| rule.terms.iter_mut().flatten());
        match self.signed % 9 {
            0 => quotes.for_each(|quote| quote.spread = i32::MIN),
            1 => quotes.for_each(|quote| quote.spread = i32::MAX),
            2 => quotes.for_each(|quote| quote.fills = !0),
            3 => quotes.for_each(|quote| quote.spread = -quote.spread),
            4 => rules.rules.iter_mut().for_each(|rule| rule.asset = Asset(u8::MAX)),
            5 => rules.rules.extend(rules.rules.clone()),
            6 => rules.from = Slot(u64::MAX),
            7 => rules.maker = MakerId(rules.maker.0 + 1),
            _ => rules.rules.iter_mut().for_each(|rule| rule.expiry = Slot(u64::MAX)),
        }
        rules
    }
}

impl Adversary for MadMaker {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (peers, message) in std::mem::take(sent) {
            if let Message::Ledger(LedgerMessage::Submit(Transaction::Rules(honest))) = &message
                && let Some(secrets) = scene.secrets_of(Account::Maker(honest.body.maker)).filter(|_| scene.is_on())
            {
                for peer in peers {
                    let rules = secrets.identity.sign(scene.venue, self.spoil(honest.body.clone()));
                    sent.push((vec![peer], Message::Ledger(LedgerMessage::Submit(Transaction::Rules(rules)))));
                }
            } else {
                sent.push((peers, message));
            }
        }
    }
}
