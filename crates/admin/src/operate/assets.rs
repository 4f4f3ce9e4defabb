//! The part of `quillmark status` that shows listings, delistings and panels.

use std::collections::BTreeSet;
use std::fmt;

use qm_ledger::Ledger;
use qm_market::{Asset, LotSize, MakerId, Slot};
use serde::Serialize;

#[derive(Serialize)]
pub struct Assets {
    assets: Vec<Row>,
    blank_places: u8,
}

#[derive(Serialize)]
struct Row {
    symbol: String,
    /// If it was listed after the genesis file.
    listed: Option<Listed>,
    delisted_from_slot: Option<Slot>,
    panel: Option<BTreeSet<MakerId>>,
    next_panel: Option<NextPanel>,
}

#[derive(Serialize)]
struct Listed {
    lot: LotSize,
    from_slot: Slot,
}

#[derive(Serialize)]
struct NextPanel {
    makers: BTreeSet<MakerId>,
    from_slot: Slot,
}

impl Assets {
    pub fn of(ledger: &Ledger) -> Self {
        let (genesis, catalog, now) = (&ledger.venue().genesis, ledger.catalog(), ledger.next_seal());
        let panels = catalog.panels_in(genesis, now);
        let row = |(asset, symbol): (Asset, &str)| {
            let listed = catalog.listed.iter().find(|(listed, _)| listed.asset == asset);
            let next = catalog.panels.range((asset, now.next())..=(asset, Slot(u64::MAX))).next_back();
            Row {
                symbol: symbol.into(),
                listed: listed.map(|(listed, from)| Listed { lot: listed.lot, from_slot: *from }),
                delisted_from_slot: catalog.delisted.get(&asset).copied(),
                panel: genesis.limits.panel.map(|_| panels.0.get(&asset).cloned().unwrap_or_default()),
                next_panel: next.map(|(&(_, from_slot), makers)| NextPanel { makers: makers.clone(), from_slot }),
            }
        };
        let assets = (0..=u8::MAX).map(Asset).zip(catalog.symbols(genesis)).map(row).collect();
        Self { assets, blank_places: genesis.limits.assets - catalog.first_blank(genesis).0 }
    }
}

/// Only what has changed, or will. The JSON has every panel.
impl fmt::Display for Assets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.blank_places > 0 {
            writeln!(f, "assets    {}, with room for {} more", self.assets.len(), self.blank_places)?;
        }
        for Row { symbol, listed, delisted_from_slot, next_panel, .. } in &self.assets {
            match (delisted_from_slot, listed) {
                (Some(slot), _) => writeln!(f, "delisted  {symbol} from slot {slot}")?,
                (None, Some(Listed { lot, from_slot })) => {
                    writeln!(f, "listed    {symbol} from slot {from_slot}, in lots of {lot}")?;
                }
                (None, None) => {}
            }
            if let Some(NextPanel { makers, from_slot }) = next_panel {
                let makers = String::from_iter(makers.iter().map(|maker| format!(" maker{maker}")));
                writeln!(
                    f,
                    "panel     {symbol} from slot {from_slot}:{}",
                    if makers.is_empty() { " nobody" } else { &makers }
                )?;
            }
        }
        Ok(())
    }
}
