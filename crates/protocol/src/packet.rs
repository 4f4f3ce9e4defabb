//! From a party's packet to a node's receipt.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{MakerId, Slot, TraderId};
use qm_matching::PACKET_WORDS;
use qm_mpc::MacKey;
pub use qm_mpc::Tag;
use qm_primitives::{Digest, MODULUS, NODES, NodeId, NodeSet, Signed, SigningKey, Statement};

use crate::{Epoch, PacketTable, Pad, TableLayout};

/// One row of a packet. All but the last are an order or cover, or one book's quote, plus the slot's pad, and each of their
/// words is below the modulus, but for [`mark_idle`]. The circuit never reads the last, which has the sender's
/// [last word](crate::Remembered).
pub type PacketWords = [u32; 3];

/// A trader's packet: its order or cover, a row of that order's reach and two zeros, and its last row.
pub type TraderRows = [PacketWords; 3];

pub(crate) const TRADER_ROWS: usize = size_of::<TraderRows>() / size_of::<PacketWords>();

/// What the circuit reads of them.
pub fn read_rows([[flag, head, limit], [reach, ..], _]: TraderRows) -> [u32; PACKET_WORDS] {
    [flag, head, limit, reach]
}

/// It adds nothing in the field, so only the floor and the register of last words read it. Tags and receipts cover it, as they do the words.
const IDLE_MARK: PacketWords = [0, MODULUS, MODULUS];

/// Marks a packet as **idle**, by its first row. Its relays know that it could not have had an order or quotes, so it hides
/// nobody. Its last row is random.
pub fn mark_idle(words: PacketWords) -> PacketWords {
    std::array::from_fn(|at| words[at] + IDLE_MARK[at])
}

/// Whether the packet with this first row has been [marked](mark_idle) so.
pub fn is_idle(words: PacketWords) -> bool {
    words.iter().zip(IDLE_MARK).all(|(word, mark)| word.wrapping_sub(mark) < MODULUS)
}

/// Whether these can be row `nth` of a packet that has so many `rows`.
pub(crate) fn is_row(words: PacketWords, nth: usize, rows: usize) -> bool {
    if nth + 1 == rows {
        words != [u32::MAX; 3]
    } else if (nth, rows) == (1, TRADER_ROWS) {
        // A maker's packet is longer.
        matches!(words, [..MODULUS, 0, 0])
    } else {
        words.iter().all(|&word| word < MODULUS) || (nth == 0 && is_idle(words))
    }
}

/// Whether a table can hold these rows, if it has room for as many.
pub fn is_packet(rows: &[PacketWords]) -> bool {
    rows.iter().enumerate().all(|(nth, &words)| is_row(words, nth, rows.len()))
}

/// What a trader hands to a relay in every slot: its packet for each of the seven nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Packet {
    /// The slot that it is for.
    pub slot: Slot,
    /// Who sends it.
    pub trader: TraderId,
    /// The same for all nodes.
    pub words: TraderRows,
    /// Each shows one node that the packet is its trader's, for this slot's pad and this epoch.
    pub tags: [Tag; NODES],
}

impl Packet {
    /// The packet with these words, which are under `pad`, tagged under the trader's key with each node.
    pub fn new(
        keys: &[MacKey; NODES],
        epoch: Epoch,
        slot: Slot,
        pad: Pad,
        trader: TraderId,
        words: TraderRows,
    ) -> Self {
        let tagged = Self::tagged(epoch, pad, trader, words);
        Self { slot, trader, words, tags: keys.each_ref().map(|key| key.tag(&tagged)) }
    }

    /// The bytes that a tag covers. A pad serves one slot, so it stands for that. A node checks one with [`MacKey::verifies`].
    pub fn tagged(epoch: Epoch, pad: Pad, trader: TraderId, words: TraderRows) -> [u8; 52] {
        let [[a, b, c], [d, e, f], [g, h, i]] = words;
        let mut bytes = [0; _];
        let fields = [epoch.0, pad.0 as u32, (pad.0 >> 32) as u32, trader.0, a, b, c, d, e, f, g, h, i];
        bytes.copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        bytes
    }
}

/// A maker's quotes plus the slot's pad: a row for each book and one more, and then its last row. A clone shares them.
pub type QuoteWords = Arc<[PacketWords]>;

/// What a maker hands to a relay in every slot, whether or not it quotes anything.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuotePacket {
    /// The slot that it is for.
    pub slot: Slot,
    /// Who sends it.
    pub maker: MakerId,
    /// The same for all nodes.
    pub words: QuoteWords,
    /// Each shows one node that the packet is its maker's, for this slot's pad and this epoch.
    pub tags: [Tag; NODES],
}

impl QuotePacket {
    /// The packet with these words, which are under `pad`, tagged under the maker's key with each node.
    pub fn new(keys: &[MacKey; NODES], epoch: Epoch, slot: Slot, pad: Pad, maker: MakerId, words: QuoteWords) -> Self {
        let tagged = Self::tagged(epoch, pad, maker, &words);
        Self { slot, maker, words, tags: keys.each_ref().map(|key| key.tag(&tagged)) }
    }

    /// The bytes that a tag covers. A node checks one with [`MacKey::verifies`].
    pub fn tagged(epoch: Epoch, pad: Pad, maker: MakerId, words: &[PacketWords]) -> [u8; 32] {
        Digest::of("quillmark quote packet", &(epoch, pad, maker, words)).0
    }
}

/// Packets on their way from a relay to one node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PacketBatch {
    /// The slot that they are for.
    pub slot: Slot,
    /// Which of that slot's [forwarding points](crate::Schedule::forward_times) it is from, unless it is from
    /// [overtime](Self::OVERTIME).
    pub point: u8,
    /// Traders' packets, each with its tag for that node.
    pub packets: Vec<(TraderId, TraderRows, Tag)>,
    /// Makers' packets, likewise.
    pub quotes: Vec<(MakerId, QuoteWords, Tag)>,
}

/// A node's word for what it had been sent when a slot closed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The committee that the node sits on.
    pub epoch: Epoch,
    /// The slot.
    pub slot: Slot,
    /// The signer.
    pub node: NodeId,
    /// The Merkle root of its [`PacketTable`].
    pub root: Digest,
    /// The peers that it has lately heard from. It steers the choice of crews, and of whom a header may be demanded.
    pub heard: NodeSet,
}

impl Statement for Receipt {
    const DOMAIN: &'static str = "quillmark receipt";
}

/// A receipt, and the packets behind it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullReceipt {
    /// The signed root.
    pub receipt: Signed<Receipt>,
    /// What it is the root of.
    pub table: Arc<PacketTable>,
}

impl FullReceipt {
    /// The receipt that `node` gives for `table`, if it hears all its peers.
    pub fn sign(
        venue: &Digest,
        key: &SigningKey,
        epoch: Epoch,
        slot: Slot,
        node: NodeId,
        table: Arc<PacketTable>,
    ) -> Self {
        Self { receipt: key.sign(venue, Receipt { epoch, slot, node, root: table.root(), heard: NodeSet::ALL }), table }
    }

    /// Whether the table is the one under the root, and has this layout. The signature is not looked at.
    pub fn is_consistent(&self, layout: TableLayout) -> bool {
        self.table.is_for(layout) && self.table.root() == self.receipt.body.root
    }
}
