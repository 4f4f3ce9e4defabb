//! A vault with two tokens, on an EVM in this process, whose time moves only when it is told to.

use alloy::primitives::{Address, B256, Bytes, U256};
use alloy::signers::local::PrivateKeySigner;
use alloy::sol_types::{SolCall, SolConstructor, SolInterface};
use qm_vault::contract::{Approval, Listing, Payment, Terms, Token, Vault, VaultErrors};
use qm_vault::{Claim, LedgerView, Statement, VaultId, VaultView};
use revm::context::TxEnv;
use revm::context::result::ExecutionResult;
use revm::database::{CacheDB, EmptyDB};
use revm::handler::{MainnetContext, MainnetEvm};
use revm::{Context, ExecuteCommitEvm, MainBuilder, MainContext};

pub use qm_vault::contract::TrialToken;

alloy::sol!(TrialWallet, "built/TrialWallet.json");

pub const DAY: u64 = 86_400;
pub const CAP: u64 = 1_000;
pub const UNITS: [u128; 2] = [10_000, 1_000_000_000_000_000_000];
pub const VENUE: B256 = B256::repeat_byte(1);
pub const SUCCESSOR: B256 = B256::repeat_byte(2);
pub const FUND: Address = Address::repeat_byte(0xf0);
/// These start with `RICH` of each holding, and let the vault take it. So does the custodian.
pub const USERS: [Address; 3] = [Address::repeat_byte(0xa1), Address::repeat_byte(0xa2), Address::repeat_byte(0xa3)];
pub const RICH: u64 = 1_000_000;
/// Keys 0 to 3 are the signers'.
pub const CUSTODIAN: u8 = 4;
pub const ALL: &[u8] = &[0, 1, 2, CUSTODIAN];
const CARRIER: Address = Address::repeat_byte(0xca);

/// `Err(None)` is a failure that is not the vault's own.
pub type Done = Result<(), Option<VaultErrors>>;

macro_rules! refused {
    ($done:expr, $why:ident) => {
        match $done {
            Err(Some(qm_vault::contract::VaultErrors::$why(_))) => {}
            other => panic!("expected {}, and got {other:?}", stringify!($why)),
        }
    };
}
pub(crate) use refused;

pub fn key(member: u8) -> PrivateKeySigner {
    PrivateKeySigner::from_bytes(&B256::repeat_byte(member + 1)).unwrap()
}

pub fn id(number: u8) -> B256 {
    B256::with_last_byte(number)
}

pub fn payment(number: u8, amount: u64) -> Payment {
    Payment { id: id(number), holding: 0, amount, to: USERS[1] }
}

pub fn pay(number: u8, amount: u64) -> Statement {
    Statement::Pay { venue: VENUE, payment: payment(number, amount) }
}

pub fn terms(tokens: [Address; 2]) -> Terms {
    Terms {
        signers: [0, 1, 2, 3].map(|it| key(it).address()),
        custodian: key(CUSTODIAN).address(),
        fund: FUND,
        listings: tokens
            .into_iter()
            .zip(UNITS)
            .map(|(token, unit)| Listing { token, unit, dailyCap: CAP, least: 1 })
            .collect(),
        correctedList: B256::ZERO,
    }
}

/// The last of `members` signs in the custodian's place, if the statement has one.
pub fn approval(vault: VaultId, statement: &Statement, members: &[u8]) -> Approval {
    let mut signers = Vec::from_iter(members.iter().map(|&it| statement.clone().sign(vault, &key(it)).signature));
    let custodian = if statement.needs_custodian() { signers.pop().unwrap_or_default() } else { Bytes::new() };
    Approval { signers, custodian }
}

pub struct Bench {
    evm: MainnetEvm<MainnetContext<CacheDB<EmptyDB>>>,
    pub vault: VaultId,
    pub tokens: [Address; 2],
    pub now: u64,
}

impl Bench {
    pub fn new() -> Self {
        let context = Context::mainnet().with_db(CacheDB::default());
        let evm = context.modify_cfg_chained(|cfg| cfg.disable_nonce_check = true).build_mainnet();
        let vault = VaultId { chain: 1, address: Address::ZERO };
        let mut bench = Self { evm, vault, tokens: [Address::ZERO; 2], now: 1_800_000_000 };
        bench.tokens = [(); 2].map(|()| bench.create(&TrialToken::BYTECODE, &[]).unwrap());
        bench.vault.address = bench.deploy(terms(bench.tokens)).unwrap();
        for (token, unit) in bench.tokens.into_iter().zip(UNITS) {
            for to in USERS.into_iter().chain([key(CUSTODIAN).address()]) {
                bench.tell(token, TrialToken::mintCall { to, value: U256::from(u128::from(RICH) * unit) });
                let approve = Token::approveCall { spender: bench.vault.address, value: U256::MAX };
                bench.call(to, token, approve.abi_encode().into()).unwrap();
            }
        }
        bench
    }

    /// With arrival 0: this much cash from the first user.
    pub fn holding(amount: u64) -> Self {
        let mut bench = Self::new();
        bench.deposit(USERS[0], 0, amount).unwrap();
        bench
    }

    fn run(&mut self, tx: TxEnv) -> Result<ExecutionResult, Option<VaultErrors>> {
        self.evm.ctx.block.timestamp = U256::from(self.now);
        match self.evm.transact_commit(tx).unwrap() {
            done if done.is_success() => Ok(done),
            failed => Err(VaultErrors::abi_decode(failed.output().expect("it halted")).ok()),
        }
    }

    pub fn create(&mut self, code: &[u8], arguments: &[u8]) -> Result<Address, Option<VaultErrors>> {
        let tx = TxEnv::builder().create().data([code, arguments].concat().into()).gas_limit(8_000_000);
        Ok(self.run(tx.build().unwrap())?.created_address().unwrap())
    }

    pub fn deploy(&mut self, terms: Terms) -> Result<Address, Option<VaultErrors>> {
        self.create(&Vault::BYTECODE, &Vault::constructorCall { firstVenue: VENUE, terms }.abi_encode())
    }

    pub fn call(&mut self, from: Address, to: Address, data: Bytes) -> Result<Bytes, Option<VaultErrors>> {
        let tx = TxEnv::builder().caller(from).call(to).data(data).gas_limit(2_000_000);
        Ok(self.run(tx.build().unwrap())?.into_output().unwrap())
    }

    pub fn tell(&mut self, token: Address, call: impl SolCall) {
        self.call(CARRIER, token, call.abi_encode().into()).unwrap();
    }

    pub fn send(&mut self, from: Address, call: impl SolCall) -> Done {
        self.call(from, self.vault.address, call.abi_encode().into()).map(drop)
    }

    pub fn read<C: SolCall>(&mut self, call: C) -> C::Return {
        C::abi_decode_returns(&self.call(CARRIER, self.vault.address, call.abi_encode().into()).unwrap()).unwrap()
    }

    pub fn carry(&mut self, statement: &Statement, approval: Approval) -> Done {
        self.call(CARRIER, self.vault.address, statement.call(approval)).map(drop)
    }

    pub fn signed_by(&mut self, statement: &Statement, members: &[u8]) -> Done {
        self.carry(statement, approval(self.vault, statement, members))
    }

    /// With just the signatures that it needs.
    pub fn bring(&mut self, statement: &Statement) -> Done {
        self.signed_by(statement, if statement.needs_custodian() { ALL } else { &ALL[..3] })
    }

    pub fn deposit(&mut self, from: Address, holding: u8, amount: u64) -> Done {
        self.send(from, Vault::depositCall { account: from.into_word(), holding, amount })
    }

    pub fn bond(&mut self, from: Address, amount: u64) -> Done {
        self.send(from, Vault::postBondCall { operator: id(0xb0), amount })
    }

    pub fn claim(&mut self, Claim { payment, proof }: Claim) -> Done {
        self.send(CARRIER, Vault::claimCall { payment, proof })
    }

    /// In the ledger's units.
    pub fn balance(&mut self, holding: u8, owner: Address) -> u64 {
        let call = Token::balanceOfCall { owner }.abi_encode().into();
        let raw = U256::from_be_slice(&self.call(CARRIER, self.tokens[usize::from(holding)], call).unwrap());
        let (whole, rest) = raw.div_rem(U256::from(UNITS[usize::from(holding)]));
        assert_eq!(rest, U256::ZERO);
        whole.to()
    }

    /// Every block here is final.
    pub fn view(&mut self, ledger: &LedgerView) -> VaultView {
        let arrivals = self.read(Vault::arrivalsCall { first: 0, most: u64::MAX });
        let ids = ledger.ids(arrivals.len() as u64);
        let bonds = (0..).zip(&arrivals).filter(|(_, it)| it.isBond).map(|(arrival, _)| arrival);
        VaultView {
            venue: self.read(Vault::venueCall),
            is_closed: self.read(Vault::isClosedCall),
            final_list: Some(self.read(Vault::finalListCall)).filter(|it| !it.is_zero()),
            held: (0..2).map(|holding| self.read(Vault::heldCall { holding }).to()).collect(),
            sent: ids.clone().into_iter().zip(self.read(Vault::sentCall { ids })).collect(),
            bonds: bonds.map(|arrival| (arrival, self.read(Vault::bondLeftCall { arrival }))).collect(),
            arrivals,
        }
    }
}
