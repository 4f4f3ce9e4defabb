//! Validator 0 is hostile, against the real engine, while the honest ones restart.

use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Nullify, Vote};
use commonware_consensus::types::{Height, Round, View};
use commonware_p2p::{Receiver, Recipients, Sender};

use super::super::hostile::Withheld;
use super::*;

/// With all four up, the hostile one costs no more than a view's timeout in each of its turns. Then each honest one
/// restarts, and is needed as soon as the hostile one has fallen silent. One of them comes back with `second_disk`.
async fn outlast(mut venue: Venue, second_disk: &str) {
    venue.blocks_in(2 * SECOND).await;
    let round = VIEW_TIMEOUT + 4 * Duration::from_millis(60);
    let blocks = venue.blocks_in(8 * round).await;
    assert!(blocks >= 3 * 8, "{blocks} blocks");
    assert!((1..4).all(|index| venue.standing(index).slowdown == 1));

    for (index, disk) in [(3, "first"), (2, second_disk), (1, "first")] {
        venue.kill(index).await;
        venue.blocks_in(2 * SECOND).await;
        venue.boot(index, disk);
        venue.blocks_in(15 * SECOND).await;
        assert!(venue.standing(index).is_voting, "validator{index} is not back");
        let blocks = venue.blocks_in(4 * round).await;
        assert!(blocks >= 3 * 4, "{blocks} blocks after validator{index} restarted");
    }
    venue.kill(0).await;
    venue.blocks_in(2 * SECOND).await;
    for index in 1..4 {
        venue.assert_takes_part(index).await;
    }
}

fn withholding(what: Withheld) {
    with_venue(|mut venue| async move {
        venue.kill(0).await;
        let disk = format!("without{what:?}");
        venue.boot(0, &disk);
        venue.blocks_in(2 * SECOND).await;
        hostile::withhold(&format!("{disk}0"), what);
        // A lost disk is a second fault, which is outlasted only while the hostile one votes.
        outlast(venue, if what == Withheld::Votes { "first" } else { "empty" }).await;
    });
}

#[test]
fn a_validator_that_withholds_its_votes_is_outlasted() {
    withholding(Withheld::Votes);
}

#[test]
fn a_validator_that_withholds_its_blocks_is_outlasted() {
    withholding(Withheld::Blocks);
}

/// It votes, so it is never taken for dead.
#[test]
fn a_validator_that_withholds_its_blocks_is_soon_skipped() {
    with_venue(|mut venue| async move {
        let healthy = venue.blocks_in(4 * SECOND).await;
        venue.kill(0).await;
        venue.boot(0, "unskipped");
        venue.blocks_in(2 * SECOND).await;
        hostile::withhold("unskipped0", Withheld::Blocks);
        venue.blocks_in(10 * SECOND).await;
        let blocks = venue.blocks_in(4 * SECOND).await;
        assert!(blocks > 0);
        assert!(blocks >= healthy * 3 / 4, "it is waited for in each of its turns: {blocks} blocks, not {healthy}");
    });
}

/// It looks just like an honest one on a bad link.
#[test]
#[should_panic(expected = "it is still waited for")]
fn a_validator_that_sends_a_block_only_now_and_then_is_soon_skipped() {
    with_venue(|mut venue| async move {
        let healthy = venue.blocks_in(4 * SECOND).await;
        venue.kill(0).await;
        venue.boot(0, "fitful");
        venue.blocks_in(2 * SECOND).await;
        let mut blocks = Vec::new();
        for second in 0..14 {
            hostile::withhold("fitful0", if second % 2 == 0 { Withheld::Blocks } else { Withheld::Nothing });
            blocks.push(venue.blocks_in(SECOND).await);
        }
        let blocks: u64 = blocks[10..].iter().sum();
        assert!(blocks >= healthy * 3 / 4, "it is still waited for: {blocks} blocks, not {healthy}");
    });
}

/// It may have been honest, and have had a bad link.
#[test]
fn a_validator_that_sends_its_blocks_again_has_its_turns_back() {
    with_venue(|mut venue| async move {
        venue.kill(0).await;
        venue.boot(0, "forgiven");
        venue.blocks_in(2 * SECOND).await;
        hostile::withhold("forgiven0", Withheld::Blocks);
        venue.blocks_in(10 * SECOND).await;
        hostile::withhold("forgiven0", Withheld::Nothing);
        venue.blocks_in(SECOND / 2).await;
        let blocks = venue.blocks_in(2 * SECOND).await;
        let record = venue.record.lock();
        let own = record.chain.values().rev().take(blocks as usize).filter(|(block, ..)| block % 4 == 0).count();
        assert!(blocks > 20 && own as u64 >= blocks / 4, "{own} of {blocks} blocks");
    });
}

/// These are two faults. The one without a disk has voted in the open view, so it must not be the third.
#[test]
fn a_disk_that_is_lost_while_one_withholds_its_votes_stalls_the_ledger_only_for_that_long() {
    with_venue(|mut venue| async move {
        venue.kill(0).await;
        venue.boot(0, "mute");
        venue.blocks_in(2 * SECOND).await;
        hostile::withhold("mute0", Withheld::Votes);
        venue.blocks_in(2 * SECOND).await;
        venue.cut[3].store(true, Ordering::Relaxed);
        venue.blocks_in(SECOND).await;
        venue.kill(2).await;
        venue.cut[3].store(false, Ordering::Relaxed);
        venue.blocks_in(2 * SECOND).await;
        venue.boot(2, "empty");
        assert_eq!(venue.blocks_in(15 * SECOND).await, 0);
        assert!(!venue.standing(2).is_voting);

        hostile::withhold("mute0", Withheld::Nothing);
        venue.blocks_in(5 * SECOND).await;
        venue.kill(0).await;
        venue.blocks_in(2 * SECOND).await;
        venue.assert_takes_part(2).await;
    });
}

#[test]
fn a_validator_whose_blocks_are_all_unsound_is_outlasted() {
    with_venue(|venue| async move {
        venue.record.lock().distrusted = Some(0);
        outlast(venue, "empty").await;
    });
}

/// It runs twice, once for validator 1 and once for the other two, so it proposes and votes for two blocks in a view.
#[test]
fn a_validator_that_equivocates_is_outlasted() {
    runner(1).start(|context| async move {
        let mut venue = Venue::start(context, Arc::default(), &[]);
        venue.routes = [((0, 2), "nowhere"), ((0, 3), "nowhere")].into();
        let twin = Config { founding: true, ..venue.place(0, "twin", "twin") };
        venue.twin = Some(venue.launch(0, twin));
        let twin = venue.desks[0].clone().unwrap();
        // Each needs two answers before it votes, so validator 2 calls one and then the other.
        venue.routes = [((0, 1), "nowhere"), ((1, 0), "twin"), ((2, 0), "twin")].into();
        (0..4).for_each(|index| venue.boot(index, "first"));
        venue.blocks_in(3 * SECOND).await;
        venue.kill(2).await;
        venue.routes.remove(&(2, 0));
        venue.boot(2, "first");
        venue.blocks_in(5 * SECOND).await;
        assert!(twin.standing().is_voting && venue.standing(0).is_voting, "only one of the two votes");
        outlast(venue, "empty").await;
    });
}

/// On every channel it sends what is well formed, so as not to be cut off: votes for every view, blocks that nobody
/// proposed, and questions. Every few seconds it also sends what is not.
#[test]
fn a_validator_that_floods_is_outlasted() {
    with_venue(|mut venue| async move {
        venue.kill(0).await;
        let config = venue.place(0, "host0", "flood");
        venue.running[0] = Some(venue.context.child("flood").spawn(move |context| async move {
            let (signer, scheme) = signer(&config).unwrap();
            let (mut links, _network) = Links::start(&context, &config, signer).unwrap();
            for nth in 0.. {
                let round = Round::new(Epoch::zero(), View::new(nth % 2000));
                let vote = Vote::<Scheme, Hash>::Nullify(Nullify::sign::<Hash>(&scheme, round).unwrap());
                links.votes.0.send(Recipients::All, vote.encode(), true);
                let parent = Entry::<u64>::genesis(&config.venue).digest();
                let junk = Entry::after(Height::new(nth % 2000), parent, Arc::new(nth)).unwrap();
                links.blocks.proposed.0.send(Recipients::All, junk.encode(), true);
                links.status.0.send(Recipients::All, bytes::Bytes::new(), true);
                if nth % 1000 == 999 {
                    let Links { certificates, missing_certificates, status, leap, blocks, .. } = &mut links;
                    for (sender, _) in [certificates, missing_certificates, status, leap] {
                        sender.send(Recipients::All, vec![0xa5; 1 << 20], true);
                    }
                    blocks.missing.0.send(Recipients::All, vec![0xa5; 1 << 20], true);
                }
                context.sleep(Duration::from_millis(5)).await;
            }
            unreachable!()
        }));
        outlast(venue, "first").await;
    });
}

const MEGABYTE: usize = 1 << 20;

/// The others cache its block unvetted, and each answer is a new copy.
#[test]
fn a_validator_that_keeps_asking_for_a_long_block_is_answered_at_a_bounded_rate() {
    with_venue(|mut venue| async move {
        venue.kill(1).await;
        let victim = venue.place(1, "host1", "first");
        let meter = victim.meter.clone();
        venue.running[1] = Some(venue.launch(1, victim));
        venue.blocks_in(2 * SECOND).await;
        venue.kill(0).await;
        let mut links = bare_links(&mut venue, 0).0;
        venue.blocks_in(2 * SECOND).await;

        // The payload of an entry at height 0 is not decoded.
        let parent = Entry::<u64>::genesis(&Digest::default()).digest();
        let long = (Height::zero(), parent, bytes::Bytes::from(vec![0; MEGABYTE])).encode();
        let digest = Entry::<u64>::decode(long.clone()).unwrap().digest();
        links.blocks.proposed.0.send(only(1), long, true);
        venue.blocks_in(SECOND / 10).await;
        let before = meter.sent_bytes();
        for id in 0..300u64 {
            links.blocks.missing.0.send(only(1), (id, [0u8; 2], digest).encode(), true);
            venue.context.sleep(SECOND / 300).await;
        }
        let megabytes = (meter.sent_bytes() - before) as usize / MEGABYTE;
        assert!((20..60).contains(&megabytes), "{megabytes} MB were sent in a second");
        venue.assert_takes_part(1).await;
    });
}

/// A validator's links, with nothing that reads them, and their meter.
fn bare_links(venue: &mut Venue, index: usize) -> (Links<impl Runtime + use<>>, qm_net::Meter) {
    let config = venue.place(index, &format!("host{index}"), "bare");
    let context = venue.context.child("bare").with_attribute("index", index);
    (Links::start(&context, &config, signer(&config).unwrap().0).unwrap().0, config.meter)
}

fn only(index: u8) -> Recipients<ed25519::PublicKey> {
    Recipients::One(public_key(&Secrets::from_seed(&[index; 32]).identity.public()).unwrap())
}

/// Nobody reads votes while a validator catches up.
#[test]
fn a_channel_that_is_not_read_holds_few_bytes_of_one_validator_and_has_room_for_the_others() {
    runner(1).start(|context| async move {
        let mut venue = Venue::start(context, Arc::default(), &[]);
        let [mut hostile, mut victim, mut honest] = [0, 1, 2].map(|index| bare_links(&mut venue, index).0);
        venue.context.sleep(SECOND).await;
        for length in [[MEGABYTE; 64].as_slice(), &[1; 2000]].concat() {
            hostile.votes.0.send(only(1), vec![0; length], true);
            venue.context.sleep(SECOND / 1000).await;
        }
        honest.votes.0.send(only(1), vec![1], true);
        venue.context.sleep(SECOND).await;
        let held = Vec::from_iter(std::iter::from_fn(|| Some(victim.votes.1.recv().now_or_never()?.unwrap().1)));
        let bytes: usize = held.iter().map(|message| message.len()).sum();
        assert!((MEGABYTE..5 * MEGABYTE).contains(&bytes), "{bytes} bytes were held");
        assert!(held.iter().any(|message| message.as_ref() == [1]), "the honest vote is lost");
    });
}

/// No time passes between the sends, so the link carries nothing meanwhile.
#[test]
fn blocks_that_a_link_has_yet_to_carry_are_bounded_in_bytes_for_each_validator() {
    runner(1).start(|context| async move {
        let mut venue = Venue::start(context, Arc::default(), &[]);
        let [(mut links, meter), _slow, _other] = [0, 1, 2].map(|index| bare_links(&mut venue, index));
        let block = bytes::Bytes::from(vec![0; 8 * MEGABYTE]);
        for _ in 0..2 {
            venue.context.sleep(2 * SECOND).await;
            let before = meter.sent_bytes();
            (0..14).for_each(|_| drop(links.blocks.proposed.0.send(only(1), block.clone(), false)));
            assert_eq!((meter.sent_bytes() - before) as usize / MEGABYTE, 64);
        }
        assert_eq!(links.blocks.proposed.0.send(only(2), block, false).len(), 1);
    });
}

/// What the nth call starts with.
type FirstBytes = Box<dyn Fn(u64) -> Vec<u8> + Send>;

/// Validator 3 restarts, and has to call the others, who are each called 400 times a second from its own address.
fn assert_outlasts_calls(first_bytes: fn(usize) -> FirstBytes) {
    with_venue(|mut venue| async move {
        for index in 0..3 {
            let (address, first_bytes) = (Ipv4Addr::new(10, 0, 0, 1 + index as u8), first_bytes(index));
            venue.context.child("stranger").spawn(move |context| async move {
                let mut calls = Vec::new();
                for nth in 1.. {
                    let (mut sink, stream) = context.dial((address, 9000).into()).await.unwrap();
                    let _ = sink.send(first_bytes(nth)).await;
                    calls.push((sink, stream));
                    context.sleep(Duration::from_micros(2500)).await;
                }
            });
        }
        venue.blocks_in(4 * SECOND).await;
        venue.kill(3).await;
        venue.boot(3, "first");
        venue.blocks_in(SECOND).await;
        assert!(venue.standing(3).is_voting, "it is kept out");
        venue.assert_takes_part(3).await;
    });
}

#[test]
fn strangers_who_call_and_say_nothing_keep_no_validator_out_of_consensus() {
    assert_outlasts_calls(|_| Box::new(|_| Vec::new()));
}

/// What follows the first bytes is the start of a handshake.
#[test]
fn strangers_who_show_a_false_pass_keep_no_validator_out_of_consensus() {
    assert_outlasts_calls(|_| Box::new(|_| vec![0x80; qm_net::PASS_BYTES + 1]));
}

fn pass_key(caller: u8, callee: usize) -> qm_net::PassKey {
    let [caller, callee] = [caller, callee as u8].map(|index| Secrets::from_seed(&[index; 32]).identity);
    let scope = Digest::of(LINK_LABEL, &Digest([7; 32]));
    qm_net::PassKey::new(&scope, &caller, &callee.public(), &caller.public()).unwrap()
}

#[test]
fn strangers_who_show_a_pass_that_they_have_overheard_keep_no_validator_out_of_consensus() {
    assert_outlasts_calls(|callee| {
        let pass = pass_key(3, callee).issue(qm_primitives::Time(1));
        Box::new(move |_| pass.to_vec())
    });
}

/// The first call is from a life in which its clock was ahead. The rest are that one again, or have false passes.
#[test]
fn strangers_cannot_keep_out_a_validator_whose_clock_is_behind_that_of_its_last_call() {
    assert_outlasts_calls(|callee| {
        let pass = pass_key(3, callee).issue(qm_primitives::Time(u64::MAX / 2));
        Box::new(move |nth| if nth % 2 == 1 { pass.to_vec() } else { vec![0x80; qm_net::PASS_BYTES + 1] })
    });
}

#[test]
fn a_corrupt_validator_with_its_own_passes_keeps_no_other_out_of_consensus() {
    assert_outlasts_calls(|callee| {
        let key = pass_key(0, callee);
        Box::new(move |nth| key.issue(qm_primitives::Time(u64::MAX / 2 + nth)).to_vec())
    });
}
