//! The longest honest messages are taken, and short ones that would fill the memory are not.

#![cfg(test)]

use std::sync::Arc;

use qm_market::{Account, Limits, MakerId, Slot, TraderId};
use qm_matching::Shape;
use qm_mpc::JobId;
use qm_primitives::{Digest, NODES, NodeId, NodeSet, Pages, Signature, Signed, SigningKey, Time, Word, Words, encode};
use qm_proof::Params;
use qm_protocol::*;

const RELAY: Peer = Peer::Relay(RelayId(0));
const VALIDATOR: Peer = Peer::Validator(ValidatorId(0));
const ARCHIVE: Peer = Peer::Archive(ArchiveId(0));
const GUEST: Peer = Peer::Guest(1);

fn certificate(bulletins: Vec<Bulletin>) -> Certificate {
    let (parent, block) = Default::default();
    let header = Header {
        height: 1,
        time: Time(0),
        set_back: Default::default(),
        seals: 0,
        parent,
        block,
        bulletins,
        checkpoint: None,
    };
    Certificate { header, signatures: (0..=254).map(|id| (ValidatorId(id), Signature([0; 64]))).collect() }
}

fn finding(certificate: Certificate, proof_bytes: usize) -> (FalseProof, Transaction) {
    let (statement, proof) = (Arc::default(), Arc::new(vec![0; proof_bytes]));
    let false_proof = FalseProof { certificate, statement, job: JobId(1), proof, nonces: Vec::new() };
    let accusation = Arc::new(Accusation::FalseProof(false_proof.clone()));
    let body = Finding { validator: ValidatorId(0), accusation, holds: true };
    (false_proof, Transaction::Finding(qm_primitives::Signed { body, signature: Signature([0; 64]) }))
}

/// With who takes each, and from whom.
fn longest_messages(venue: &Venue) -> Vec<(Recipient, Peer, Message)> {
    use Recipient::*;
    let (layout, slot, node, tag) = (venue.table_layout(), Slot(1), NodeId::new(0).unwrap(), Tag([0; 16]));
    let (traders, makers) = ((0..layout.traders).map(TraderId), (0..layout.makers).map(MakerId));
    let accounts = Vec::from_iter(traders.clone().map(Account::Trader).chain(makers.clone().map(Account::Maker)));
    let quotes = QuoteWords::from(vec![[0; 3]; layout.maker_rows.into()]);
    let packet = Packet { slot, trader: TraderId(0), words: [[0; 3]; _], tags: [tag; NODES] };
    let quote_packet = QuotePacket { slot, maker: MakerId(0), words: quotes.clone(), tags: [tag; NODES] };
    let batch = PacketBatch {
        point: 0,
        slot,
        packets: traders.map(|trader| (trader, [[0; 3]; _], tag)).collect(),
        quotes: makers.map(|maker| (maker, quotes.clone(), tag)).collect(),
    };
    let table = Arc::new(PacketTable::new(layout));
    let receipt = FullReceipt::sign(&venue.id, &SigningKey::from_seed(&[1; 32]), Epoch(0), slot, node, table.clone());
    let outcomes = Words::from(vec![Word::new(0); venue.matching.outcomes_len()]);
    let [parent, state, root, lottery] = Default::default();
    let rounds = vec![Digest::default(); 1024];
    let claim = Claim { epoch: Epoch(0), slot, attempt: JobId(1), parent, state, outcomes: root, lottery, rounds };
    let vote = SlotResult { claim, signatures: Vec::new(), outcomes: outcomes.clone(), lottery: Vec::new() };
    let openings = Subject::ALL.map(|subject| {
        let paging = subject.paging(venue);
        let pages = Pages::new(vec![0; paging.total_bytes], paging.page_bytes);
        ToClient::Openings(Openings::cut(venue, slot, subject, &pages, accounts.iter().copied()))
    });
    let busy =
        certificate(vec![Bulletin::Sealed { slot, receipts: NodeSet::ALL, packets: root, words: root }; 16 * 1024]);
    let earlier_slots =
        Openings { slot, subject: Subject::Packets, root, accounts: vec![], bytes: vec![0; RECALL_BYTES] };
    let last_slot = std::iter::repeat_n(ToClient::Certificate(busy.clone().into()), 4).chain(openings.clone());
    let recalled = last_slot.chain([ToClient::Openings(earlier_slots)]).collect();
    let (false_proof, _) = finding(busy.clone(), FalseProof::MAX_BYTES - encode(&busy).len() - 32);
    let block = Block { time: Time(0), transactions: vec![finding(certificate(vec![]), Block::MAX_BYTES - 20_000).1] };
    let whole = FinalBlock { certificate: busy.clone(), block: block.into() };
    let block = Message::Ledger(LedgerMessage::Block(whole.clone()));
    let carry = ToRelay::Carry(vec![(accounts[0], Signature([0; 64])); ACCOUNTS_PER_MESSAGE]);
    let (epochs, unproved) = (vec![Epoch(0); MAX_NAMED], vec![slot; MAX_NAMED]);
    let (circuit, cost) = (venue.circuit(), venue.circuit().cost());
    // At the largest size a tape is longer than any frame.
    let words = circuit.state_len().max(cost.tape_words).max(cost.run_words).min(LONGEST_MESSAGE_BYTES / 5);
    let (goods, shares) = (Arc::new(vec![0; 4 * words + 4 * cost.rounds]), vec![Word::new(0); words / 2]);
    // Each validator has a false proof open, and a whole backlog waits for its proofs.
    let slot_bytes = encode(&table).len() + 2 * encode(&outcomes).len();
    let state = vec![0; 4 * FalseProof::MAX_BYTES + 16 * slot_bytes + accounts.len() * size_of::<AccountKeys>()];
    let snapshot = Snapshot { certificate: busy.clone(), state: state.into() };
    let away = Notice { epoch: Epoch(0), node, says: Says::Away([0; 16], Time(0)) };
    let past_notice =
        Message::Ledger(LedgerMessage::PastNotice(SigningKey::from_seed(&[1; 32]).sign(&venue.id, away).into()));
    let how_far = Message::Ledger(LedgerMessage::HowFar(root));
    let reached = Reached { validator: ValidatorId(0), nonce: root, height: u64::MAX };
    let reached = Message::Ledger(LedgerMessage::Reached(Signed { body: reached, signature: Signature([0; 64]) }));
    let masked_state = encode(&Words::from(vec![Word::new(0); circuit.state_len()]));
    let masked_state = Message::Fetched(root, Some(masked_state.into()));
    let mut messages = vec![
        (Node, Peer::Node(node), Message::Fetched(root, Some(goods))),
        (Node, Peer::Node(node), Message::Work(slot, qm_mpc::Message::Ahead(JobId(1), 0, 0, shares.into()))),
        (Node, VALIDATOR, Message::Ledger(LedgerMessage::Snapshot(snapshot.into()))),
        (Relay, GUEST, Message::ToRelay(carry)),
        (Relay, GUEST, Message::ToRelay(ToRelay::Packets(vec![packet; ACCOUNTS_PER_MESSAGE]))),
        (Relay, GUEST, Message::ToRelay(ToRelay::Quotes(vec![quote_packet; MAKERS_PER_MESSAGE]))),
        (
            Relay,
            GUEST,
            Message::ToRelay(ToRelay::Position(Position {
                accounts: 1,
                epochs,
                next: Some(slot),
                unproved,
                stands_by: true,
                wants_words: true,
                read: qm_protocol::Mark(1),
                shown: vec![(qm_protocol::Subject::Packets, Digest::default()); MAX_NAMED],
            })),
        ),
        (Node, RELAY, Message::Packets(batch)),
        (Node, RELAY, Message::Roll(slot, qm_protocol::Roll::new(layout, []))),
        (Relay, Peer::Node(node), Message::Transit(0)),
        (Client, RELAY, Message::ToClient(ToClient::Offer(slot))),
        (Client, RELAY, Message::ToClient(ToClient::SealOffer(slot))),
        (Client, RELAY, Message::ToClient(ToClient::Mark(qm_protocol::Mark(1)))),
        (Client, RELAY, Message::ToClient(ToClient::Margin(slot, -1))),
        (Relay, Peer::Node(node), Message::Receipt(receipt)),
        (Node, RELAY, Message::ChangesWanted(slot, table.outline())),
        (Relay, Peer::Node(node), {
            let (senders, rows) = (table.outline().senders, vec![[0; 3]; 3 * layout.rows() / 4]);
            Message::Changes(slot, qm_protocol::Changes { base: root, senders, rows })
        }),
        (Relay, Peer::Node(node), Message::Body(slot, Body::Table(table))),
        (Validator, Peer::Node(node), Message::Body(slot, Body::Outcomes(outcomes))),
        (Validator, Peer::Node(node), Message::Vote(vote)),
        (Validator, Peer::Node(node), masked_state.clone()),
        (Validator, VALIDATOR, masked_state.clone()),
        (Node, VALIDATOR, masked_state),
        (Node, VALIDATOR, kept_by_all()),
        (Validator, VALIDATOR, kept_by_all()),
        (Relay, Peer::Node(node), Message::Proof(slot, false_proof.proof.clone())),
        (Validator, Peer::Node(node), Message::Fetched(root, Some(false_proof.proof.clone()))),
        (Reader, RELAY, Message::Fetched(root, Some(false_proof.proof.clone()))),
        (Validator, GUEST, Message::Ledger(LedgerMessage::Accuse(false_proof.into()))),
        (Node, VALIDATOR, block.clone()),
        (Relay, VALIDATOR, Message::Ledger(LedgerMessage::Rewound(1, vec![whole]))),
        (Node, VALIDATOR, past_notice.clone()),
        (Reader, VALIDATOR, past_notice),
        (Client, VALIDATOR, Message::Ledger(LedgerMessage::Seen(certificate(vec![])))),
        (Validator, GUEST, how_far.clone()),
        (Reader, VALIDATOR, reached.clone()),
        (Relay, GUEST, how_far.clone()),
        (Validator, RELAY, how_far),
        (Relay, VALIDATOR, reached.clone()),
        (Reader, RELAY, reached),
        (Node, VALIDATOR, Message::Ledger(LedgerMessage::OtherHistory)),
        (Node, VALIDATOR, Message::Ledger(LedgerMessage::SameHistory(u64::MAX))),
        (Validator, Peer::Node(node), Message::Ledger(LedgerMessage::SeenNothing)),
        (Validator, Peer::Guest(1), Message::Ledger(LedgerMessage::Latest)),
        (Archive, ARCHIVE, block),
        (Node, VALIDATOR, Message::Missed(busy.clone())),
        (Client, RELAY, Message::ToClient(ToClient::Certificate(busy.into()))),
        (Archive, GUEST, Message::ToArchive(ToArchive::Recall(Recall { slots: slot..slot, accounts }))),
        (Archive, GUEST, Message::ToArchive(ToArchive::Evidence(0))),
        (Archive, GUEST, Message::ToArchive(ToArchive::Progress)),
        (Client, ARCHIVE, Message::FromArchive(FromArchive::Recalled(recalled))),
        (Reader, ARCHIVE, Message::FromArchive(FromArchive::Evidence(vec![vec![0; 1 << 20]; 40]))),
        (Watch, ARCHIVE, Message::FromArchive(FromArchive::Progress(Progress::default()))),
        (Archive, GUEST, Message::ToArchive(ToArchive::Holdings)),
        (Watch, ARCHIVE, {
            let holes = vec![Hole { heights: 0..0, slots: slot..slot }; Holdings::MOST_HOLES];
            Message::FromArchive(FromArchive::Holdings(Holdings { holes, ..Holdings::default() }.into()))
        }),
        (Archive, GUEST, Message::ToArchive(ToArchive::Earlier(earlier()))),
        (Archive, ARCHIVE, Message::FromArchive(FromArchive::Earlier(earlier(), Some(vec![0; 16 << 20])))),
        (Node, Peer::Node(node), Message::NoRoom),
        (Node, Peer::Validator(ValidatorId(0)), Message::NoRoom),
    ];
    messages.extend(openings.map(|openings| (Client, RELAY, Message::ToClient(openings))));
    messages
}

fn earlier() -> EarlierRequest {
    EarlierRequest { venue: Digest::default(), format: 1, part: EarlierPart::Object("x".repeat(400)) }
}

#[test]
fn the_longest_honest_messages_are_taken_at_every_size_of_venue() {
    for (traders, makers, assets, peak) in [(4, 1, 1, 2), (40_000, 120, 32, 500), (160_000, 480, 32, 2000)] {
        let (limits, shape) = (Limits { assets, ..Limits::default() }, Shape::for_peak(traders, makers, assets, peak));
        let genesis = Blueprint::new(limits, shape.unwrap(), Params::toy()).found(&Keyring::new(&[1; 32]));
        let venue = Venue::new(genesis).unwrap();
        for (recipient, from, message) in longest_messages(&venue) {
            let (kind, bytes) = (message.kind(), encode(&message));
            assert_eq!(Kind::of(&bytes[..bytes.len().min(2)]), Some(kind));
            assert!(
                Admission::new(&venue, recipient).admits(from, &message),
                "{kind:?} at {traders} traders: {}",
                bytes.len()
            );
            assert!(borsh::from_slice::<Message>(&bytes).is_ok(), "{kind:?}");
        }
    }
}

#[test]
fn lists_of_short_entries_are_bounded_in_a_whole_message() {
    let decodes = |message: Message| borsh::from_slice::<Message>(&encode(&message)).is_ok();
    let short = |count| certificate(vec![Bulletin::Halted(Halt { void_from: Slot(0) }); count]);
    assert!(decodes(Message::Missed(short(50_000))));
    assert!(!decodes(Message::Missed(short(100_000))));

    let recalled = |messages| Message::FromArchive(FromArchive::Recalled(messages));
    assert!(!decodes(recalled(vec![ToClient::Certificate(short(50_000).into()); 2])));
    assert!(!decodes(recalled(vec![ToClient::CarryAgain; RECALL_MESSAGES + 1])));
    assert!(!decodes(Message::FromArchive(FromArchive::Evidence(vec![Vec::new(); 100_000]))));

    // Consensus reads a block in the same way, so this one never becomes final.
    let block = Block { time: Time(0), transactions: vec![finding(short(50_000), 0).1; 2] };
    assert!(borsh::from_slice::<Block>(&encode(&block)).is_err());
}

#[test]
fn a_block_cannot_be_filled_with_the_shortest_transaction() {
    let decodes = |count| {
        let block = Block { time: Time(0), transactions: vec![Transaction::SetBack; count] };
        borsh::from_slice::<Block>(&encode(&block)).is_ok()
    };
    assert!(decodes(1) && !decodes(2));
}

fn kept_by_all() -> Message {
    let signature = borsh::from_slice(&[0; 64]).unwrap();
    Message::Kept(Digest::default(), (0..u8::MAX).map(|id| (ValidatorId(id), signature)).collect())
}

/// A link that carries a message of no kind is ended.
#[test]
fn whatever_decodes_from_two_tags_and_zeros_has_a_kind() {
    let mut decoded = 0;
    for tags in (0..=u8::MAX).flat_map(|first| (0..=u8::MAX).map(move |second| [first, second])) {
        let bytes = [&tags[..], &[0; 1024]].concat();
        if <Message as borsh::BorshDeserialize>::deserialize(&mut &bytes[..]).is_ok() {
            assert!(Kind::of(&tags).is_some(), "{tags:?}");
            decoded += 1;
        }
    }
    assert!(decoded > 40);
}
