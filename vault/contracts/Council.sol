// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {EIP712} from "@openzeppelin/contracts/utils/cryptography/EIP712.sol";
import {SignatureChecker} from "@openzeppelin/contracts/utils/cryptography/SignatureChecker.sol";
import {Pausable} from "@openzeppelin/contracts/utils/Pausable.sol";

/// The token behind one of the ledger's holdings.
struct Listing {
    address token;
    /// How many of the token's smallest units make one of the ledger's. Every amount in the vault is in the ledger's.
    uint128 unit;
    /// The most that is paid in any 24 hours. Refunds may take as much again.
    uint64 dailyCap;
    /// The smallest deposit or bond. Each costs the ledger a record, and perhaps somebody the gas of a refund.
    uint64 least;
}

/// All that can be changed, and only with notice.
struct Terms {
    address[4] signers;
    /// A key, or a contract that checks signatures by ERC-1271.
    address custodian;
    /// Where seized bonds go.
    address fund;
    /// Cash, and then each asset. The list can grow, and an entry keeps its token and unit.
    Listing[] listings;
    /// Unless it is zero, this takes the place of a settled vault's final list.
    bytes32 correctedList;
}

/// Signatures on one statement.
struct Approval {
    /// In any order.
    bytes[] signers;
    bytes custodian;
}

/// Who speaks for a vault, how they are replaced, and how any one of them stops it.
abstract contract Council is EIP712, Pausable {
    uint256 public constant QUORUM = 3;
    uint256 public constant NOTICE = 7 days;
    /// For a change that lacks the custodian, which can veto it meanwhile. This is how a lost key is replaced.
    uint256 public constant LONG_NOTICE = 28 days;

    bytes32 private constant ANNOUNCE = keccak256("Announce(uint64 nonce,bytes32 terms,bool withCustodian)");
    bytes32 private constant CANCEL = keccak256("Cancel(uint64 nonce)");
    bytes32 private constant RESUME = keccak256("Resume(uint64 pause,bool rearm)");

    struct Change {
        bytes32 terms;
        uint64 due;
        bool withCustodian;
    }

    address[4] private _signers;
    address public custodian;
    address public fund;

    /// The one change that has been announced, if `due` is not zero.
    Change public pending;
    /// Goes up with each announcement and cancellation, so neither can be brought twice.
    uint64 public nonce;

    /// How many pauses there have been.
    uint64 public pauses;
    address public pausedBy;
    /// A member has one pause until the others give it back, so a faulty signer cannot keep the vault shut.
    mapping(address member => bool) public hasSpentPause;

    event Announced(Terms terms, uint64 due, bool withCustodian);
    event Cancelled();
    event Adopted(Terms terms);

    error NotASigner(address recovered);
    error TooFewSigners(uint256 distinct);
    error NotTheCustodian();
    error NotAMember();
    error BadCouncil();
    error ChangeIsPending();
    error NotAnnounced();
    error NotDue(uint64 due);
    error NothingToVeto();
    error PauseIsSpent();

    constructor() EIP712("Quillmark vault", "1") {}

    function signers() external view returns (address[4] memory) {
        return _signers;
    }

    /// Gives notice of new terms.
    function announce(Terms calldata terms, bool withCustodian, Approval calldata approval) external {
        require(pending.due == 0, ChangeIsPending());
        bytes32 hash = keccak256(abi.encode(terms));
        bytes32 statement = keccak256(abi.encode(ANNOUNCE, nonce++, hash, withCustodian));
        if (withCustodian) _checkAll(statement, approval);
        else _checkSigners(statement, approval.signers);
        _checkTerms(terms);
        uint64 due = uint64(block.timestamp + (withCustodian ? NOTICE : LONG_NOTICE));
        pending = Change(hash, due, withCustodian);
        emit Announced(terms, due, withCustodian);
    }

    /// Withdraws the pending change, and any that has been signed and not yet announced.
    function cancel(bytes[] calldata signatures) external {
        _checkSigners(keccak256(abi.encode(CANCEL, nonce++)), signatures);
        delete pending;
        emit Cancelled();
    }

    /// Only a change that it did not sign can be vetoed, so a thief of the custodian's key cannot keep the seat.
    function veto() external {
        require(msg.sender == custodian, NotTheCustodian());
        require(pending.due != 0 && !pending.withCustodian, NothingToVeto());
        delete pending;
        emit Cancelled();
    }

    /// Anybody may bring the announced terms once they are due, in a pause too.
    function enact(Terms calldata terms) external {
        require(pending.terms == keccak256(abi.encode(terms)), NotAnnounced());
        require(block.timestamp >= pending.due, NotDue(pending.due));
        delete pending;
        _adopt(terms);
    }

    /// Stops every movement of tokens, but for the custodian's paying in.
    function pause() external {
        require(msg.sender == custodian || _seatOf(msg.sender) != 0, NotAMember());
        require(!hasSpentPause[msg.sender], PauseIsSpent());
        _pause();
        hasSpentPause[msg.sender] = true;
        pausedBy = msg.sender;
        pauses++;
    }

    /// Ends this pause. With `rearm`, whoever began it may pause again.
    function resume(bool rearm, Approval calldata approval) external {
        _checkAll(keccak256(abi.encode(RESUME, pauses, rearm)), approval);
        _unpause();
        hasSpentPause[pausedBy] = !rearm;
    }

    function _checkTerms(Terms memory terms) internal view virtual {
        require(terms.custodian != address(0) && terms.fund != address(0) && terms.fund != address(this), BadCouncil());
        for (uint256 i = 0; i < 4; i++) {
            require(terms.signers[i] != address(0) && terms.signers[i] != terms.custodian, BadCouncil());
            for (uint256 j = 0; j < i; j++) {
                require(terms.signers[i] != terms.signers[j], BadCouncil());
            }
        }
    }

    function _adopt(Terms memory terms) internal virtual {
        _signers = terms.signers;
        custodian = terms.custodian;
        fund = terms.fund;
        emit Adopted(terms);
    }

    /// Needs three different signers.
    function _checkSigners(bytes32 statement, bytes[] calldata signatures) internal view {
        bytes32 digest = _hashTypedDataV4(statement);
        uint256 seen;
        uint256 distinct;
        for (uint256 i = 0; i < signatures.length; i++) {
            address signer = ECDSA.recoverCalldata(digest, signatures[i]);
            uint256 seat = _seatOf(signer);
            require(seat != 0, NotASigner(signer));
            if (seen & seat == 0) distinct++;
            seen |= seat;
        }
        require(distinct >= QUORUM, TooFewSigners(distinct));
    }

    /// Needs three different signers, and the custodian.
    function _checkAll(bytes32 statement, Approval calldata approval) internal view {
        _checkSigners(statement, approval.signers);
        bytes32 digest = _hashTypedDataV4(statement);
        require(SignatureChecker.isValidSignatureNow(custodian, digest, approval.custodian), NotTheCustodian());
    }

    /// One bit for each signer, and zero for anybody else.
    function _seatOf(address who) private view returns (uint256) {
        for (uint256 i = 0; i < 4; i++) {
            if (_signers[i] == who) return 1 << i;
        }
        return 0;
    }
}
