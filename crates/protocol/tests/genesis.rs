//! Reading and checking genesis files.

#![cfg(test)]

use std::error::Error;

use qm_market::{Balances, Limits, Lots};
use qm_matching::Shape;
use qm_proof::Params;
use qm_protocol::{Blueprint, Genesis, GenesisError, Keyring, Venue};

fn genesis() -> Genesis {
    let limits = Limits { assets: 2, ..Limits::default() };
    let mut blueprint = Blueprint::new(limits, Shape::for_peak(4, 2, 2, 2).unwrap(), Params::toy());
    (blueprint.traders, blueprint.makers) = (vec![Balances::default(); 3], vec![Balances::default()]);
    blueprint.found(&Keyring::new(&[1; 32]))
}

#[test]
fn a_genesis_file_reads_back_as_it_was_written_but_a_real_process_refuses_toy_proofs() {
    let text = genesis().to_json();
    assert_eq!(Genesis::from_json(&text).unwrap(), genesis());
    assert!(Venue::new(genesis()).unwrap().check_accounts().is_ok());
    assert!(matches!(Venue::from_json(&text), Err(GenesisError::Insecure)));
    let misspelt = Genesis::from_json(&text.replace("\"bond\"", "\"bind\"")).unwrap_err();
    assert!(misspelt.source().unwrap().to_string().contains("bind"));
}

#[test]
fn each_mistake_is_named() {
    let complaint = |mistake: fn(&mut Genesis)| {
        let mut genesis = genesis();
        mistake(&mut genesis);
        Venue::new(genesis).and_then(|venue| venue.check_accounts()).unwrap_err().to_string()
    };
    assert!(complaint(|it| it.validators.truncate(3)).starts_with("validators"));
    assert!(complaint(|it| it.symbols[1] = it.symbols[0].clone()).starts_with("symbols"));
    assert!(complaint(|it| it.terms.opening_stock_slots = 999).starts_with("terms.opening_stock_slots"));
    assert!(complaint(|it| it.relays[0].address = "relay".into()).contains("host:port"));
    assert!(complaint(|it| it.nodes[1] = it.nodes[0].clone()).contains("listed twice"));
    assert!(complaint(|it| it.traders[0].1.lots[2] = Lots(1)).contains("not listed"));
    assert!(complaint(|it| it.traders.iter_mut().for_each(|it| it.1.lots[1] = Lots(1 << 27))).contains("asset 1"));
    assert!(complaint(|it| it.traders[1].0.possession = it.traders[0].0.possession).starts_with("trader 1"));
}

#[test]
fn a_genesis_file_of_another_format_is_refused_by_its_number() {
    let (text, own) = (genesis().to_json(), format!("\"format\": {},", genesis().format));
    let read = |named: &str| Venue::from_json(&text.replace(&own, named));
    assert!(matches!(read(""), Err(GenesisError::Format(1))));
    assert!(matches!(read("\"format\": 1000,"), Err(GenesisError::Format(1000))));
    assert!(matches!(read("\"format\": 1000, \"new\": true,"), Err(GenesisError::Format(1000))));
    assert!(matches!(Genesis::from_json("{}"), Err(GenesisError::Json(_))));
}
