//! A block as consensus sees it: a payload, chained to its parent.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, Read, ReadExt, Write};
use commonware_consensus::types::Height;
use commonware_consensus::{Block, Heightable};
use commonware_cryptography::Digestible;
use qm_primitives::{Digest, encode};
use qm_protocol::ordering::ENTRY_LABEL;

use super::Hash;

/// The longest encoded block: a seal with seven different tables of 160,000 packets fits.
pub const MAX_BLOCK_BYTES: usize = qm_protocol::Block::MAX_BYTES;

/// What consensus can order.
pub trait Payload: BorshSerialize + BorshDeserialize + Send + Sync + 'static {}

impl<B: BorshSerialize + BorshDeserialize + Send + Sync + 'static> Payload for B {}

pub struct Entry<B> {
    height: Height,
    parent: Hash,
    encoded: Bytes,
    /// Only the entry at height 0 has none.
    pub(super) block: Option<Arc<B>>,
}

impl<B: Payload> Entry<B> {
    pub(super) fn genesis(venue: &Digest) -> Self {
        Self { height: Height::zero(), parent: blake3::Hash::from(venue.0).into(), encoded: Bytes::new(), block: None }
    }

    /// `None` if the block is too long.
    pub(super) fn after(parent_height: Height, parent: Hash, block: Arc<B>) -> Option<Self> {
        let encoded = Bytes::from(encode(&*block));
        (encoded.len() <= MAX_BLOCK_BYTES).then(|| Self {
            height: parent_height.next(),
            parent,
            encoded,
            block: Some(block),
        })
    }
}

impl<B> Clone for Entry<B> {
    fn clone(&self) -> Self {
        Self { height: self.height, parent: self.parent, encoded: self.encoded.clone(), block: self.block.clone() }
    }
}

impl<B> Write for Entry<B> {
    fn write(&self, buf: &mut impl BufMut) {
        self.height.write(buf);
        self.parent.write(buf);
        self.encoded.write(buf);
    }
}

impl<B> EncodeSize for Entry<B> {
    fn encode_size(&self) -> usize {
        self.height.encode_size() + self.parent.encode_size() + self.encoded.encode_size()
    }
}

impl<B: Payload> Read for Entry<B> {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, Error> {
        let (height, parent) = (Height::read(buf)?, Hash::read(buf)?);
        let encoded = Bytes::read_cfg(buf, &(..=MAX_BLOCK_BYTES).into())?;
        let block = if height == Height::zero() {
            None
        } else {
            Some(Arc::new(B::try_from_slice(&encoded).map_err(|_| Error::Invalid("Entry", "malformed block"))?))
        };
        Ok(Self { height, parent, encoded, block })
    }
}

impl<B: Payload> Digestible for Entry<B> {
    type Digest = Hash;

    fn digest(&self) -> Hash {
        let mut hasher = blake3::Hasher::new_derive_key(ENTRY_LABEL);
        // The payload goes first, where BLAKE3 can hash its chunks in parallel. What follows has a fixed length.
        hasher.update(&self.encoded).update(&self.height.get().to_le_bytes()).update(&self.parent).finalize().into()
    }
}

impl<B> Heightable for Entry<B> {
    fn height(&self) -> Height {
        self.height
    }
}

impl<B: Payload> Block for Entry<B> {
    fn parent(&self) -> Hash {
        self.parent
    }
}
