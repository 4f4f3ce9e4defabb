//! No process's log, metrics or health has a key, a token, or a word about an order, though logs are at their fullest.
//!
//! This finds a secret that is written out. That nothing *depends* on one is for the simulator and the capture test.

use std::collections::BTreeSet;
use std::fs;

use crate::site::Site;

/// Bob cannot pay the limit, and Alice can. The numbers are too long to turn up as a port or in a time.
const ORDER: &str = "order buy 1 BOLT --limit 98765.43 --id hush-hush --retry-slots 20 --json --daemon";
const OF_THE_ORDERS: [&str; 5] = ["98765.43", "hush-hush", "bolt", "filled", "unfunded"];
/// Alice's cash after her fill, and then both amounts as the venue counts them.
const AMOUNTS: [&str; 3] = ["99992.49", "9999249", "9876543"];

pub fn none_reach_a_log_or_a_metric(site: &Site) {
    site.write("bolt.toml", "life_slots = 60\n[[rule]]\nsymbol = 'BOLT'\nspread_bps = 2\nmax_reference_age_slots = 30\nfills = [1, 0, 0, 0]");
    site.ok("rule send bolt.toml --daemon maker");
    site.post_prices(&["BOLT 7.50"]);
    let before = series(site);
    let mut own = site.ok(&format!("{ORDER} alice"));
    own += &site.run(&format!("{ORDER} bob"), "").1;
    own += &site.ok("balances --daemon alice");
    assert_eq!(series(site), before, "an order gave rise to a metric");

    // The search does find them in what their owners are shown.
    let words = Vec::from_iter(OF_THE_ORDERS.into_iter().chain(AMOUNTS));
    assert_eq!(found(&own, &words), words[..6]);
    let keys = keys(site);
    assert!(keys.len() > 4 * (site.names().len() + 7), "the nodes' epoch keys were not found");
    for name in site.names() {
        let [metrics, health] = ["/metrics", "/health"].map(|path| site.monitor(&name, path));
        let log = site.read(&format!("{name}.log"));
        // A count of bytes may be any number.
        let counts_apart = Vec::from_iter(metrics.lines().filter(|line| !line.contains("bytes"))).join("\n");
        assert_eq!(found(&[&*log, &counts_apart, &health].join("\n"), &words), [""; 0], "from {name}");
        assert!(!keys.iter().any(|key| [&log, &metrics, &health].iter().any(|it| it.contains(key))), "from {name}");
    }
}

fn found<'a>(text: &str, words: &[&'a str]) -> Vec<&'a str> {
    let text = text.to_lowercase();
    let all = BTreeSet::from_iter(text.split(|it: char| !it.is_alphanumeric() && !".-".contains(it)));
    words.iter().copied().filter(|word| all.contains(word)).collect()
}

/// The name and labels of every metric of every process.
fn series(site: &Site) -> BTreeSet<String> {
    let of = |name: String| {
        let metrics = site.monitor(&name, "/metrics");
        let named = metrics.lines().filter(|line| line.starts_with("quillmark_")).filter_map(|it| it.rsplit_once(' '));
        Vec::from_iter(named.map(|(series, _)| format!("{name} {series}")))
    };
    site.names().into_iter().flat_map(of).collect()
}

/// Each token, and each random-looking 16 bytes of a key file, both in hex and as `Debug` lists bytes.
fn keys(site: &Site) -> Vec<String> {
    let (mut tokens, mut seeds) = (Vec::new(), Vec::new());
    for name in site.names().into_iter().chain(["custodian".into(), "prices".into()]) {
        let read = |file: &str| Some(fs::read_to_string(site.path(&name).join(file)).ok()?.trim().to_owned());
        tokens.extend(read("token").into_iter().chain(read("pass")));
        seeds.extend(read("key").map(|key| hex::decode(key).unwrap()));
        let data = fs::read_dir(site.path(&name).join("data")).into_iter().flatten().flatten();
        let epochs = data.filter(|file| {
            [qm_node::KEYS_PREFIX, "spare-"].iter().any(|it| file.file_name().to_string_lossy().starts_with(it))
        });
        seeds.extend(epochs.filter_map(|file| fs::read(file.path()).ok()));
    }
    let pieces = seeds.iter().flat_map(|seed| seed.chunks_exact(16)).filter(|it| BTreeSet::from_iter(*it).len() > 8);
    let forms = |piece: &[u8]| [hex::encode(piece), format!("{piece:?}").replace(['[', ']'], "")];
    pieces.flat_map(forms).chain(tokens).collect()
}
