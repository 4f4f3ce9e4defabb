use qm_market::Asset;
use qm_protocol::{NewRelays, RelayId, Standing};

use super::*;

#[test]
fn a_daemon_says_what_concerns_its_account_and_remembers_new_relays_across_a_crash() {
    let [own, other] = [0, 1].map(|id| Account::Trader(TraderId(id)));
    let mut rig = Rig::new(own, |line| Blotter::load(TraderId(0), line).unwrap());
    let relays = NewRelays {
        edition: 1,
        replaced: [(RelayId(0), rig.venue.genesis.validators[0].clone())].into(),
        ..Default::default()
    };
    let mut status_after = |account| {
        let (halted, frozen, notices) = (vec![Asset(1)], vec![account], vec![(account, Slot(900))]);
        rig.hear(Report::Standing(
            Standing {
                slot: Slot(8),
                halted,
                frozen,
                notices,
                rekeyed: Vec::new(),
                relays: relays.clone(),
                catalog: Default::default(),
            }
            .into(),
        ));
        rig.line.status()
    };
    let status = status_after(own);
    assert!(status.new_key.unwrap().starts_with("at slot 900") && status.restrictions[0].contains("frozen"));
    let status = status_after(other);
    assert_eq!((status.new_key, status.restrictions), (None, vec!["BOLT is halted".into()]));
    assert_eq!(rig.crash(10).line.client_config().new_relays, relays);
}
