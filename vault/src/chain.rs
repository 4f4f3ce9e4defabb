//! One's own chain node, over HTTP. It is trusted to say which blocks are final.

use std::error::Error;
use std::ops::Range;
use std::time::Duration;

use alloy::consensus::TxEnvelope;
use alloy::eips::{BlockId, BlockNumberOrTag};
use alloy::network::{EthereumWallet, NetworkTransactionBuilder, TransactionBuilder};
use alloy::primitives::{Address, B256, Bytes, U256};
use alloy::providers::{DynProvider, Provider, ProviderBuilder};
use alloy::rpc::types::{Filter, TransactionReceipt, TransactionRequest};
use alloy::signers::local::PrivateKeySigner;
use alloy::sol_types::{SolCall, SolConstructor, SolEventInterface, SolInterface};
use alloy::transports::TransportError;
use alloy::transports::http::reqwest::{Client, Url};

use crate::contract::Vault::VaultEvents;
use crate::contract::{Arrival, Terms, Token, Vault, VaultErrors};
use crate::undoing::{arrivals_in, undo};
use crate::{Block, Council, FinalArrivals, IntakeError, LedgerView, Reading, UNOPENED, VaultId, VaultView};

const ANSWER_WITHIN: Duration = Duration::from_secs(20);
/// How long a command waits for its transaction.
pub const MINED_WITHIN: Duration = Duration::from_secs(180);
const POLL: Duration = Duration::from_millis(250);
/// Entries in one read, which keeps it far below a node's limit on gas for a call.
const PAGE: usize = 512;

/// Why the chain did not do what was asked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ChainError {
    #[error("the chain node failed: {0}")]
    Node(String),
    #[error("the node is on chain {found}, and the vault is on chain {wanted}")]
    OtherChain { found: u64, wanted: u64 },
    #[error("there is no vault at {0} in that block: check the address, or wait until the vault is final")]
    NoVault(Address),
    #[error("the vault refuses: {}", crate::refusal::in_words(.0))]
    Refused(VaultErrors),
    #[error("the call fails: {0}")]
    Fails(String),
    #[error("the vault has no token for holding {0}")]
    NotListed(u8),
    #[error("transaction {0} was mined, and failed")]
    Reverted(B256),
    #[error("transaction {0} may have been sent, and may still be mined: repeat the command to see")]
    InDoubt(B256),
    #[error(transparent)]
    Intake(#[from] IntakeError),
}

impl From<TransportError> for ChainError {
    fn from(error: TransportError) -> Self {
        let Some(answer) = error.as_error_resp() else {
            // Only the innermost says what happened, such as a refused connection.
            let causes = std::iter::successors(Some(&error as &dyn Error), |&it| it.source());
            return Self::Node(causes.last().unwrap_or(&error).to_string());
        };
        match answer.as_revert_data() {
            Some(data) => {
                VaultErrors::abi_decode(&data).map_or_else(|_| Self::Fails(answer.to_string()), Self::Refused)
            }
            // Some nodes give no data with a revert.
            None if answer.message.contains("revert") => Self::Fails(answer.to_string()),
            None => Self::Node(answer.to_string()),
        }
    }
}

/// A chain node.
#[derive(Clone)]
pub struct Node(DynProvider);

impl Node {
    /// Asks nothing yet.
    pub fn new(url: Url) -> Result<Self, ChainError> {
        let client = Client::builder().no_proxy().timeout(ANSWER_WITHIN).build();
        let client = client.map_err(|error| ChainError::Node(error.to_string()))?;
        Ok(Self(ProviderBuilder::new().disable_recommended_fillers().connect_reqwest(client, url).erased()))
    }

    /// For any other request.
    pub fn provider(&self) -> &DynProvider {
        &self.0
    }

    /// Sends a transaction unless it would fail, and waits until it is in a block, which may yet be undone.
    ///
    /// The nonce is read anew each time, as a reorganisation would outdate a count kept here.
    pub async fn send(
        &self,
        key: &PrivateKeySigner,
        request: TransactionRequest,
    ) -> Result<TransactionReceipt, ChainError> {
        let nonce = self.0.get_transaction_count(key.address()).pending().await?;
        self.mined(self.submit(key, request, nonce, 100).await?, MINED_WITHIN).await
    }

    /// Hands a transaction to the node unless it would fail, with this percentage of the going fee.
    pub async fn submit(
        &self,
        key: &PrivateKeySigner,
        request: TransactionRequest,
        nonce: u64,
        percent: u128,
    ) -> Result<B256, ChainError> {
        self.hand_over(self.sign(key, request, nonce, percent).await?).await
    }

    /// The first half of that, which sends nothing.
    pub async fn sign(
        &self,
        key: &PrivateKeySigner,
        request: TransactionRequest,
        nonce: u64,
        percent: u128,
    ) -> Result<TxEnvelope, ChainError> {
        let request = request.with_from(key.address());
        // Not on the pending block, where a stuck transaction would pass for one that is done.
        let gas = self.0.estimate_gas(request.clone()).latest().await?;
        let fees = self.0.estimate_eip1559_fees().await?;
        let request = request
            .with_chain_id(self.0.get_chain_id().await?)
            .with_nonce(nonce)
            .with_gas_limit(gas + gas / 4)
            .with_max_fee_per_gas((fees.max_fee_per_gas * percent).div_ceil(100))
            .with_max_priority_fee_per_gas((fees.max_priority_fee_per_gas * percent).div_ceil(100));
        let wallet = EthereumWallet::new(key.clone());
        request.build(&wallet).await.map_err(|error| ChainError::Fails(error.to_string()))
    }

    /// The second half.
    pub async fn hand_over(&self, signed: TxEnvelope) -> Result<B256, ChainError> {
        let hash = *signed.tx_hash();
        match self.0.send_tx_envelope(signed).await {
            Err(error) if error.is_error_resp() => Err(error.into()),
            // With no answer, the node may have taken it all the same.
            Ok(_) | Err(_) => Ok(hash),
        }
    }

    /// Whether a transaction is in a block, or in the node's pool.
    pub async fn knows(&self, hash: B256) -> Result<bool, ChainError> {
        Ok(self.0.get_transaction_by_hash(hash).await?.is_some())
    }

    /// Waits until a transaction is in a block.
    pub async fn mined(&self, hash: B256, within: Duration) -> Result<TransactionReceipt, ChainError> {
        let mined = async {
            loop {
                match self.0.get_transaction_receipt(hash).await {
                    Ok(Some(receipt)) => return receipt,
                    Ok(None) | Err(_) => tokio::time::sleep(POLL).await,
                }
            }
        };
        let receipt = tokio::time::timeout(within, mined).await.map_err(|_| ChainError::InDoubt(hash))?;
        if receipt.status() { Ok(receipt) } else { Err(ChainError::Reverted(hash)) }
    }

    /// Asks any contract, in the latest block.
    pub async fn ask<C: SolCall>(&self, contract: Address, call: C) -> Result<C::Return, ChainError> {
        let answer = self.0.call(request(contract, call.abi_encode())).latest().await?;
        C::abi_decode_returns(&answer).map_err(|_| ChainError::Fails(format!("{contract} has no {}", C::SIGNATURE)))
    }

    /// Makes a vault.
    pub async fn deploy(&self, key: &PrivateKeySigner, terms: Terms) -> Result<VaultId, ChainError> {
        let arguments = Vault::constructorCall { firstVenue: UNOPENED, terms }.abi_encode();
        let code = [&Vault::BYTECODE[..], &arguments].concat();
        let chain = self.0.get_chain_id().await?;
        let receipt = self.send(key, TransactionRequest::default().with_deploy_code(code)).await?;
        Ok(VaultId { chain, address: receipt.contract_address.ok_or(ChainError::Reverted(receipt.transaction_hash))? })
    }

    /// Checks that the node is on this vault's chain, and that there is one.
    pub async fn vault(&self, id: VaultId) -> Result<OnChain, ChainError> {
        let found = self.0.get_chain_id().await?;
        if found != id.chain {
            return Err(ChainError::OtherChain { found, wanted: id.chain });
        }
        let vault = OnChain { node: self.clone(), id };
        vault.read(Vault::venueCall, BlockId::latest()).await?;
        Ok(vault)
    }

    async fn block(&self, number: BlockNumberOrTag) -> Result<Option<Block>, ChainError> {
        Ok(self.0.get_block_by_number(number).await?.map(|it| Block { number: it.header.number, hash: it.header.hash }))
    }
}

/// A vault, through a node.
#[derive(Clone)]
pub struct OnChain {
    node: Node,
    id: VaultId,
}

/// Where the vault's final state is read: in a block, less the events between the last final block and that one.
pub struct FinalState {
    at: BlockId,
    since: Vec<VaultEvents>,
}

/// A call to a contract.
pub fn request(to: Address, data: impl Into<Bytes>) -> TransactionRequest {
    TransactionRequest::default().with_to(to).with_input(data.into())
}

impl OnChain {
    /// What it is reached through.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// Which it is.
    pub fn id(&self) -> VaultId {
        self.id
    }

    /// Asks the contract, as it was in a block.
    pub async fn read<C: SolCall>(&self, call: C, at: BlockId) -> Result<C::Return, ChainError> {
        let answer = self.node.0.call(request(self.id.address, call.abi_encode())).block(at).await?;
        C::abi_decode_returns(&answer).map_err(|_| ChainError::NoVault(self.id.address))
    }

    /// [Sends](Node::send) a call to it.
    pub async fn bring(
        &self,
        key: &PrivateKeySigner,
        call: impl Into<Bytes>,
    ) -> Result<TransactionReceipt, ChainError> {
        self.node.send(key, request(self.id.address, call)).await
    }

    /// Lets it take exactly this much of a holding from the key's address.
    pub async fn allow(&self, key: &PrivateKeySigner, holding: u8, amount: u64) -> Result<(), ChainError> {
        let listings = self.read(Vault::listingsCall, BlockId::latest()).await?;
        let listing = listings.get(usize::from(holding)).ok_or(ChainError::NotListed(holding))?;
        let (spender, value) = (self.id.address, U256::from(amount) * U256::from(listing.unit));
        let allowance = request(listing.token, Token::allowanceCall { owner: key.address(), spender }.abi_encode());
        // Some tokens change an allowance only to or from zero.
        let is_zero = self.node.0.call(allowance).await?.iter().all(|&byte| byte == 0);
        for value in (!is_zero).then_some(U256::ZERO).into_iter().chain([value]) {
            self.node.send(key, request(listing.token, Token::approveCall { spender, value }.abi_encode())).await?;
        }
        Ok(())
    }

    /// Whose signatures it would take now.
    pub async fn council(&self) -> Result<Council, ChainError> {
        let at = BlockId::latest();
        Ok(Council {
            signers: self.read(Vault::signersCall, at).await?,
            custodian: self.read(Vault::custodianCall, at).await?,
        })
    }

    /// Whether it has been closed while it served this venue.
    pub async fn is_closed_with(&self, venue: B256) -> Result<bool, ChainError> {
        let at = BlockId::latest();
        Ok(self.read(Vault::isClosedCall, at).await? && self.read(Vault::venueCall, at).await? == venue)
    }

    /// The arrivals with these numbers.
    pub async fn arrivals(&self, numbers: Range<u64>, at: BlockId) -> Result<Vec<Arrival>, ChainError> {
        let mut arrivals = Vec::new();
        for first in numbers.clone().step_by(PAGE) {
            let most = (PAGE as u64).min(numbers.end - first);
            arrivals.extend(self.read(Vault::arrivalsCall { first, most }, at).await?);
        }
        Ok(arrivals)
    }

    /// Brings `known` up to the last final block.
    pub async fn follow(&self, known: &mut FinalArrivals) -> Result<FinalState, ChainError> {
        let finalized = self.node.block(BlockNumberOrTag::Finalized).await?;
        let finalized = finalized.ok_or_else(|| ChainError::Node("it has no final block yet".into()))?;
        let mut reading = Reading { finalized, hash_at_tip: None, arrived: 0, last: Vec::new() };
        if let Some(tip) = known.tip() {
            if finalized.number < tip.number {
                return Err(IntakeError::NodeIsBehind(tip.number).into());
            }
            reading.hash_at_tip = self.node.block(tip.number.into()).await?.map(|it| it.hash);
        }
        let state = self.final_state(finalized).await?;
        reading.arrived = self.read(Vault::arrivedCall, state.at).await?.saturating_sub(arrivals_in(&state.since));
        reading.last = self.arrivals(known.arrivals().len() as u64..reading.arrived, state.at).await?;
        known.advance(reading)?;
        Ok(state)
    }

    /// A full node keeps some 128 states, and on many chains finality takes more blocks than that.
    async fn final_state(&self, finalized: Block) -> Result<FinalState, ChainError> {
        let (node, at) = (&self.node, finalized.hash.into());
        match node.0.call(request(self.id.address, Vault::arrivedCall.abi_encode())).block(at).await {
            Err(error) if error.is_error_resp() => {}
            answer => return answer.map(|_| FinalState { at, since: Vec::new() }).map_err(Into::into),
        }
        let moved = || ChainError::Node("its latest block changed while it was read".into());
        let latest = node.block(BlockNumberOrTag::Latest).await?.ok_or_else(moved)?;
        let filter = Filter::new().address(self.id.address).select(finalized.number + 1..=latest.number);
        let logs = if latest.number > finalized.number { node.0.get_logs(&filter).await? } else { Vec::new() };
        if node.block(latest.number.into()).await? != Some(latest) {
            return Err(moved());
        }
        let since = logs.iter().map(|log| VaultEvents::decode_log(&log.inner).map(|log| log.data));
        let since = since.collect::<Result<Vec<_>, _>>().map_err(|_| ChainError::NoVault(self.id.address))?;
        if since.iter().any(|it| matches!(it, VaultEvents::Succeeded(first) if first.venue.is_zero())) {
            return Err(ChainError::NoVault(self.id.address));
        }
        Ok(FinalState { at: latest.hash.into(), since })
    }

    /// What a signer with this ledger needs, all from the final block that `known` was [brought up to](Self::follow).
    pub async fn view(
        &self,
        FinalState { at, since }: FinalState,
        known: &FinalArrivals,
        ledger: &LedgerView,
    ) -> Result<VaultView, ChainError> {
        let mut view = VaultView {
            venue: self.read(Vault::venueCall, at).await?,
            is_closed: self.read(Vault::isClosedCall, at).await?,
            final_list: Some(self.read(Vault::finalListCall, at).await?).filter(|root| !root.is_zero()),
            arrivals: known.arrivals().to_vec(),
            ..VaultView::default()
        };
        for (holding, _) in (0..=u8::MAX).zip(self.read(Vault::listingsCall, at).await?) {
            view.held.push(self.read(Vault::heldCall { holding }, at).await?.saturating_to());
        }
        for ids in ledger.ids(view.arrivals.len() as u64).chunks(PAGE) {
            view.sent.extend(ids.iter().copied().zip(self.read(Vault::sentCall { ids: ids.to_vec() }, at).await?));
        }
        let is_open = |number: u64| number >= ledger.taken || ledger.bonds.contains_key(&number);
        for (arrival, _) in (0..).zip(known.arrivals()).filter(|&(number, it)| it.isBond && is_open(number)) {
            view.bonds.insert(arrival, self.read(Vault::bondLeftCall { arrival }, at).await?);
        }
        undo(&mut view, &since);
        Ok(view)
    }
}
