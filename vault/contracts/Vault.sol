// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {RateLimiter} from "@openzeppelin/contracts/utils/RateLimiter.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Approval, Council, Listing, Terms} from "./Council.sol";

/// Tokens that came in. Its place in the vault's list is its number.
struct Arrival {
    address payer;
    uint8 holding;
    bool isBond;
    uint64 amount;
    /// The account to credit, or the identity key of the operator whose bond it is.
    bytes32 beneficiary;
}

/// Tokens that are to go out, once for the id.
struct Payment {
    bytes32 id;
    uint8 holding;
    uint64 amount;
    address to;
}

/// Holds a venue's tokens and its operators' bonds.
///
/// The vault cannot read the ledger, so it acts on the word of signers that audit it. What it enforces itself is that
/// nothing goes out twice, that bonds and customers' tokens never pay for each other, the cap, and the notice.
///
/// Every statement about money names the venue, so a succession voids the signatures that are still out. Ids and
/// arrivals' numbers name none, so what has been paid stays paid.
contract Vault is Council, ReentrancyGuardTransient {
    using RateLimiter for RateLimiter.SlidingWindow;
    using SafeERC20 for IERC20;

    bytes32 private constant PAY = keccak256("Pay(bytes32 venue,bytes32 id,uint8 holding,uint64 amount,address to)");
    bytes32 private constant REFUND = keccak256("Refund(bytes32 venue,uint64 arrival)");
    bytes32 private constant SLASH = keccak256("Slash(bytes32 venue,uint64 arrival,uint64 left)");
    bytes32 private constant RELEASE = keccak256("Release(bytes32 venue,uint64 arrival,uint64 left)");
    bytes32 private constant SUCCEED = keccak256("Succeed(bytes32 venue,bytes32 successor)");
    bytes32 private constant CLOSE = keccak256("Close(bytes32 venue)");
    bytes32 private constant SETTLE = keccak256("Settle(bytes32 venue,bytes32 list)");

    /// Anybody can cause a refund, so refunds have an allowance of their own, and cannot use up that of payments.
    bytes32 private constant PAYMENTS = "payments";
    bytes32 private constant REFUNDS = "refunds";

    uint8 private constant CASH = 0;

    struct Progress {
        uint64 sent;
        /// Of the hash of the payment, so that every part has the same terms.
        bytes24 terms;
    }

    /// The venue whose ledger says what is owed.
    bytes32 public venue;
    mapping(bytes32 id => bool) public hasServed;
    /// The venue is over. Nothing comes in, and customers are paid only from the final list.
    bool public isClosed;
    /// The Merkle root of that list, or zero before there is one.
    bytes32 public finalList;

    Listing[] private _listings;
    Arrival[] private _arrivals;
    /// Customers' tokens. Bonds are apart, and so is whatever was sent to this address without a call.
    mapping(uint8 holding => uint256) public held;
    mapping(uint64 arrival => uint64) public bondLeft;
    mapping(bytes32 id => Progress) private _progress;
    mapping(uint8 holding => RateLimiter.SlidingWindow) private _caps;

    event Arrived(uint64 indexed number, Arrival arrival);
    event PaidIn(uint8 indexed holding, uint64 amount);
    event Sent(bytes32 indexed id, address indexed to, uint8 holding, uint64 part, uint64 rest);
    event Slashed(uint64 indexed arrival, uint64 seized, uint64 left);
    event Released(uint64 indexed arrival, uint64 returned);
    event Succeeded(bytes32 indexed venue, bytes32 indexed successor);
    event Closed();
    event Settled(bytes32 list);

    error BadListing(uint256 holding);
    error NotListed(uint8 holding);
    error ZeroAmount();
    error TooSmall(uint64 least);
    error InexactTransfer();
    error BadPayee();
    error AlreadyPaid(bytes32 id);
    error OtherTerms(bytes32 id);
    error CapReached(uint8 holding);
    error NotHeld(uint8 holding);
    error NoSuchDeposit(uint64 arrival);
    error NoBondLeft(uint64 arrival);
    error BondIsAlreadyLower(uint64 left);
    error BadSuccessor();
    error IsClosed();
    error NotClosed();
    error AlreadySettled();
    error NotSettled();
    error NotOnTheList();

    modifier whileOpen() {
        require(!isClosed, IsClosed());
        _;
    }

    constructor(bytes32 firstVenue, Terms memory terms) {
        _checkTerms(terms);
        _adopt(terms);
        _serve(firstVenue);
    }

    // ---- In

    /// Takes the caller's tokens for an account. If the venue cannot credit them, they are refunded to the caller.
    function deposit(bytes32 account, uint8 holding, uint64 amount) external returns (uint64 number) {
        return _arrive(Arrival(msg.sender, holding, false, amount, account));
    }

    /// Takes the caller's cash as an operator's bond. What is left of it goes back to the caller.
    function postBond(bytes32 operator, uint64 amount) external returns (uint64 number) {
        number = _arrive(Arrival(msg.sender, CASH, true, amount, operator));
        bondLeft[number] = amount;
    }

    /// Backs balances that the ledger had before the vault, or makes a shortfall good. It credits nobody.
    function payIn(uint8 holding, uint64 amount) external nonReentrant {
        require(msg.sender == custodian, NotTheCustodian());
        _take(holding, amount);
        held[holding] += amount;
        emit PaidIn(holding, amount);
    }

    // ---- Out

    /// Pays a withdrawal under its voucher's id. What the cap does not allow today goes when it is brought again.
    function pay(Payment calldata payment, Approval calldata approval) external whileOpen {
        _checkAll(keccak256(abi.encode(PAY, venue, payment)), approval);
        _send(payment, PAYMENTS);
    }

    /// Returns a deposit that the ledger did not take to whoever made it.
    function refund(uint64 arrival, Approval calldata approval) external whileOpen {
        require(arrival < _arrivals.length && !_arrivals[arrival].isBond, NoSuchDeposit(arrival));
        _checkAll(keccak256(abi.encode(REFUND, venue, arrival)), approval);
        Arrival storage it = _arrivals[arrival];
        _send(Payment(keccak256(abi.encode(REFUNDS, arrival)), it.holding, it.amount, it.payer), REFUNDS);
    }

    // ---- Bonds. These need no signature of the custodian's.

    /// The signers state what is left, and not what to take. So a repeat takes nothing, in whatever order it comes.
    function slash(uint64 arrival, uint64 left, bytes[] calldata signatures) external nonReentrant whenNotPaused {
        _checkSigners(keccak256(abi.encode(SLASH, venue, arrival, left)), signatures);
        require(left < bondLeft[arrival], BondIsAlreadyLower(bondLeft[arrival]));
        _seize(arrival, left);
    }

    /// Returns what is left of a bond. A slashing that nobody has brought yet is made first.
    function release(uint64 arrival, uint64 left, bytes[] calldata signatures) external nonReentrant whenNotPaused {
        _checkSigners(keccak256(abi.encode(RELEASE, venue, arrival, left)), signatures);
        require(bondLeft[arrival] != 0, NoBondLeft(arrival));
        if (left < bondLeft[arrival]) _seize(arrival, left);
        uint64 returned = bondLeft[arrival];
        bondLeft[arrival] = 0;
        emit Released(arrival, returned);
        if (returned != 0) _give(CASH, _arrivals[arrival].payer, returned);
    }

    // ---- The end of a venue

    /// Hands the vault on. Of two successors to one venue, only the first to be brought is ever paid for.
    function succeed(bytes32 successor, Approval calldata approval) external whileOpen {
        _checkAll(keccak256(abi.encode(SUCCEED, venue, successor)), approval);
        _serve(successor);
    }

    /// Ends deposits and payments for good, so that the final list is drawn up from figures that no longer move.
    function close(Approval calldata approval) external whileOpen {
        _checkAll(keccak256(abi.encode(CLOSE, venue)), approval);
        isClosed = true;
        emit Closed();
    }

    /// Fixes the list of all that is still owed. After this, customers need no signer.
    function settle(bytes32 list, Approval calldata approval) external {
        require(isClosed, NotClosed());
        require(finalList == 0, AlreadySettled());
        _checkAll(keccak256(abi.encode(SETTLE, venue, list)), approval);
        finalList = list;
        emit Settled(list);
    }

    /// Pays an entry of the final list. A withdrawal or refund is there under its own id.
    function claim(Payment calldata payment, bytes32[] calldata proof) external {
        require(finalList != 0, NotSettled());
        bytes32 leaf = keccak256(bytes.concat(keccak256(abi.encode(payment))));
        require(MerkleProof.verifyCalldata(proof, finalList, leaf), NotOnTheList());
        _send(payment, PAYMENTS);
    }

    // ---- Reading

    function listings() external view returns (Listing[] memory) {
        return _listings;
    }

    function arrived() external view returns (uint64) {
        return uint64(_arrivals.length);
    }

    /// Up to `most` arrivals, from number `first`.
    function arrivals(uint64 first, uint64 most) external view returns (Arrival[] memory page) {
        page = new Arrival[](Math.min(most, Math.saturatingSub(_arrivals.length, first)));
        for (uint256 i = 0; i < page.length; i++) {
            page[i] = _arrivals[first + i];
        }
    }

    /// How much has gone out under each id.
    function sent(bytes32[] calldata ids) external view returns (uint64[] memory amounts) {
        amounts = new uint64[](ids.length);
        for (uint256 i = 0; i < ids.length; i++) {
            amounts[i] = _progress[ids[i]].sent;
        }
    }

    // ---- Inside

    function _arrive(Arrival memory arrival) private nonReentrant whenNotPaused whileOpen returns (uint64 number) {
        _take(arrival.holding, arrival.amount);
        require(arrival.amount >= _listings[arrival.holding].least, TooSmall(_listings[arrival.holding].least));
        if (!arrival.isBond) held[arrival.holding] += arrival.amount;
        number = uint64(_arrivals.length);
        _arrivals.push(arrival);
        emit Arrived(number, arrival);
    }

    /// The one way out for customers' tokens.
    function _send(Payment memory payment, bytes32 allowance) private nonReentrant whenNotPaused {
        require(payment.amount != 0, ZeroAmount());
        require(payment.holding < _listings.length, NotListed(payment.holding));
        require(payment.to != address(0) && payment.to != address(this), BadPayee());
        Progress memory progress = _progress[payment.id];
        bytes24 terms = bytes24(keccak256(abi.encode(payment)));
        require(progress.sent == 0 || progress.terms == terms, OtherTerms(payment.id));
        uint64 rest = payment.amount - progress.sent;
        require(rest != 0, AlreadyPaid(payment.id));
        require(rest <= held[payment.holding], NotHeld(payment.holding));
        uint64 part = uint64(Math.min(rest, _caps[payment.holding].available(allowance)));
        require(part != 0, CapReached(payment.holding));

        _caps[payment.holding].consume(allowance, part);
        _progress[payment.id] = Progress(progress.sent + part, terms);
        held[payment.holding] -= part;
        emit Sent(payment.id, payment.to, payment.holding, part, rest - part);
        _give(payment.holding, payment.to, part);
    }

    function _seize(uint64 arrival, uint64 left) private {
        uint64 seized = bondLeft[arrival] - left;
        bondLeft[arrival] = left;
        emit Slashed(arrival, seized, left);
        _give(CASH, fund, seized);
    }

    /// A token that keeps a fee would leave the ledger with more than the vault has.
    function _take(uint8 holding, uint64 amount) private {
        require(amount != 0, ZeroAmount());
        require(holding < _listings.length, NotListed(holding));
        IERC20 token = IERC20(_listings[holding].token);
        uint256 value = uint256(amount) * _listings[holding].unit;
        uint256 before = token.balanceOf(address(this));
        token.safeTransferFrom(msg.sender, address(this), value);
        require(token.balanceOf(address(this)) == before + value, InexactTransfer());
    }

    function _give(uint8 holding, address to, uint64 amount) private {
        IERC20(_listings[holding].token).safeTransfer(to, uint256(amount) * _listings[holding].unit);
    }

    /// No venue is served twice, or its old signatures would be good again.
    function _serve(bytes32 next) private {
        require(next != 0 && !hasServed[next], BadSuccessor());
        hasServed[next] = true;
        emit Succeeded(venue, next);
        venue = next;
    }

    function _checkTerms(Terms memory terms) internal view override {
        super._checkTerms(terms);
        require(terms.correctedList == 0 || finalList != 0, NotSettled());
        uint256 count = terms.listings.length;
        require(count >= Math.max(1, _listings.length) && count <= 256, BadListing(count));
        for (uint256 i = 0; i < count; i++) {
            Listing memory it = terms.listings[i];
            if (i < _listings.length) {
                require(it.token == _listings[i].token && it.unit == _listings[i].unit, BadListing(i));
                continue;
            }
            require(it.token.code.length != 0 && it.unit != 0, BadListing(i));
            for (uint256 j = 0; j < i; j++) {
                require(it.token != terms.listings[j].token, BadListing(i));
            }
        }
    }

    function _adopt(Terms memory terms) internal override {
        super._adopt(terms);
        for (uint256 i = 0; i < terms.listings.length; i++) {
            if (i == _listings.length) _listings.push();
            _listings[i] = terms.listings[i];
            _caps[uint8(i)].updateSettings(1 days, terms.listings[i].dailyCap);
        }
        if (terms.correctedList != 0) {
            finalList = terms.correctedList;
            emit Settled(finalList);
        }
    }
}
