//! The tags and message types that the acceptor uses, under the standard's names.

macro_rules! tags {
    ($($constant:ident $name:ident $number:literal,)*) => {
        $(pub const $constant: u32 = $number;)*

        /// How an error calls a tag.
        pub fn name(tag: u32) -> String {
            match tag {
                $($number => format!("{} ({tag})", stringify!($name)),)*
                _ => format!("tag {}", tag as i32),
            }
        }
    };
}

tags! {
    ACCOUNT Account 1,
    AVG_PX AvgPx 6,
    BEGIN_SEQ_NO BeginSeqNo 7,
    CL_ORD_ID ClOrdID 11,
    CUM_QTY CumQty 14,
    CURRENCY Currency 15,
    END_SEQ_NO EndSeqNo 16,
    EXEC_ID ExecID 17,
    EXEC_INST ExecInst 18,
    EXEC_REF_ID ExecRefID 19,
    SECURITY_ID_SOURCE SecurityIDSource 22,
    LAST_MKT LastMkt 30,
    LAST_PX LastPx 31,
    LAST_QTY LastQty 32,
    NO_LINES_OF_TEXT NoLinesOfText 33,
    MSG_SEQ_NUM MsgSeqNum 34,
    NEW_SEQ_NO NewSeqNo 36,
    ORDER_ID OrderID 37,
    ORDER_QTY OrderQty 38,
    ORD_STATUS OrdStatus 39,
    ORD_TYPE OrdType 40,
    ORIG_CL_ORD_ID OrigClOrdID 41,
    POSS_DUP_FLAG PossDupFlag 43,
    PRICE Price 44,
    REF_SEQ_NUM RefSeqNum 45,
    SECURITY_ID SecurityID 48,
    SENDER_COMP_ID SenderCompID 49,
    SENDING_TIME SendingTime 52,
    SIDE Side 54,
    SYMBOL Symbol 55,
    TARGET_COMP_ID TargetCompID 56,
    TEXT Text 58,
    TIME_IN_FORCE TimeInForce 59,
    TRANSACT_TIME TransactTime 60,
    POSS_RESEND PossResend 97,
    ENCRYPT_METHOD EncryptMethod 98,
    EX_DESTINATION ExDestination 100,
    CXL_REJ_REASON CxlRejReason 102,
    ORD_REJ_REASON OrdRejReason 103,
    HEART_BT_INT HeartBtInt 108,
    MIN_QTY MinQty 110,
    MAX_FLOOR MaxFloor 111,
    TEST_REQ_ID TestReqID 112,
    QUOTE_ID QuoteID 117,
    ORIG_SENDING_TIME OrigSendingTime 122,
    GAP_FILL_FLAG GapFillFlag 123,
    EXPIRE_TIME ExpireTime 126,
    DELIVER_TO_COMP_ID DeliverToCompID 128,
    QUOTE_REQ_ID QuoteReqID 131,
    BID_PX BidPx 132,
    OFFER_PX OfferPx 133,
    BID_SIZE BidSize 134,
    OFFER_SIZE OfferSize 135,
    RESET_SEQ_NUM_FLAG ResetSeqNumFlag 141,
    NO_RELATED_SYM NoRelatedSym 146,
    HEADLINE Headline 148,
    EXEC_TYPE ExecType 150,
    LEAVES_QTY LeavesQty 151,
    SECURITY_EXCHANGE SecurityExchange 207,
    SECURITY_REQ_ID SecurityReqID 320,
    SECURITY_RESPONSE_ID SecurityResponseID 322,
    REF_TAG_ID RefTagID 371,
    REF_MSG_TYPE RefMsgType 372,
    SESSION_REJECT_REASON SessionRejectReason 373,
    BUSINESS_REJECT_REASON BusinessRejectReason 380,
    TOT_NO_RELATED_SYM TotNoRelatedSym 393,
    EXPIRE_DATE ExpireDate 432,
    CXL_REJ_RESPONSE_TO CxlRejResponseTo 434,
    PARTY_ID PartyID 448,
    TEST_MESSAGE_INDICATOR TestMessageIndicator 464,
    MASS_CANCEL_REQUEST_TYPE MassCancelRequestType 530,
    MASS_CANCEL_RESPONSE MassCancelResponse 531,
    MASS_CANCEL_REJECT_REASON MassCancelRejectReason 532,
    TOTAL_AFFECTED_ORDERS TotalAffectedOrders 533,
    QUOTE_TYPE QuoteType 537,
    PASSWORD Password 554,
    SECURITY_LIST_REQUEST_TYPE SecurityListRequestType 559,
    SECURITY_REQUEST_RESULT SecurityRequestResult 560,
    ROUND_LOT RoundLot 561,
    MID_PX MidPx 631,
    QUOTE_REQUEST_REJECT_REASON QuoteRequestRejectReason 658,
    NEXT_EXPECTED_MSG_SEQ_NUM NextExpectedMsgSeqNum 789,
    ORD_STATUS_REQ_ID OrdStatusReqID 790,
    COPY_MSG_INDICATOR CopyMsgIndicator 797,
    TARGET_STRATEGY TargetStrategy 847,
    LAST_FRAGMENT LastFragment 893,
}

/// The tags that an order or a request for a quote may have, whatever their values. Either they are read, or they say
/// nothing of what is to be traded, for whom, when or at what price. Any other might, so it is refused.
#[rustfmt::skip]
const UNDERSTOOD: &[u32] = &[
    // The header and the trailer, less what would hide fields.
    MSG_SEQ_NUM, POSS_DUP_FLAG, SENDER_COMP_ID, SENDING_TIME, TARGET_COMP_ID, POSS_RESEND, ORIG_SENDING_TIME,
    50, 57, 142, 143,   // the sender's and the target's SubID and LocationID
    115, 116, 144,      // OnBehalfOfCompID, and the same
    347, 369,           // MessageEncoding, LastMsgSeqNumProcessed
    627, 628, 629, 630, // the hops
    89, 93,             // Signature
    // The terms.
    CL_ORD_ID, SYMBOL, SIDE, ORDER_QTY, ORD_TYPE, PRICE, TIME_IN_FORCE, TRANSACT_TIME, QUOTE_REQ_ID, NO_RELATED_SYM,
    ORIG_CL_ORD_ID, ORDER_ID, EXPIRE_TIME, EXPIRE_DATE, MIN_QTY, MAX_FLOOR,
    586,                // OrigOrdModTime
    // What the profile checks.
    ACCOUNT, CURRENCY, SECURITY_ID, SECURITY_ID_SOURCE, EX_DESTINATION, SECURITY_EXCHANGE, DELIVER_TO_COMP_ID,
    129, 145,           // DeliverToSubID and LocationID
    // The sender's own notes.
    TEXT, 354, 355,     // EncodedText
    21,                 // HandlInst
    526, 583,           // SecondaryClOrdID, ClOrdLinkID
    528, 582,           // OrderCapacity, CustOrderCapacity
];

/// The tags that it may have with one value, which says what the venue does anyway.
const USUAL: [(u32, &str); 6] = [
    (167, "CS"), // SecurityType: common stock
    (423, "2"),  // PriceType: for each unit
    (854, "0"),  // QtyType: units
    (63, "0"),   // SettlType: regular
    (QUOTE_TYPE, "0"),
    (TARGET_STRATEGY, "3"), // minimize market impact, as a block that is spread does
];

/// An integer may have zeros before it.
pub fn unpadded(value: &str) -> &str {
    let rest = value.trim_start_matches('0');
    if rest.is_empty() && !value.is_empty() { "0" } else { rest }
}

/// Whether the venue does all that this field of a request can mean.
pub fn is_honoured(tag: u32, value: &str) -> bool {
    // Not held, held, and all or none.
    let is_usual_instruction = tag == EXEC_INST && value.split(' ').all(|it| ["1", "5", "G"].contains(&it));
    UNDERSTOOD.contains(&tag)
        || PARTIES.contains(&tag)
        || USUAL.contains(&(tag, unpadded(value)))
        || is_usual_instruction
}

/// The repeating group Parties.
pub const PARTIES: [u32; 7] = [453, PARTY_ID, 447, 452, 802, 523, 803];

/// The header's routing tags. An answer has each under the other of its pair.
pub const ROUTES: [[u32; 2]; 5] = [[50, 57], [142, 143], [115, DELIVER_TO_COMP_ID], [116, 129], [144, 145]];

/// The tags that give the length of a field of raw data, each with that field's tag. Raw data may hold a separator.
pub const RAW_DATA: [(u32, u32); 16] = [
    (90, 91),
    (93, 89),
    (95, 96),
    (212, 213),
    (348, 349),
    (350, 351),
    (352, 353),
    (354, 355),
    (356, 357),
    (358, 359),
    (360, 361),
    (362, 363),
    (364, 365),
    (445, 446),
    (618, 619),
    (621, 622),
];

/// The values of MsgType (35).
pub mod kind {
    pub const HEARTBEAT: &str = "0";
    pub const TEST_REQUEST: &str = "1";
    pub const RESEND_REQUEST: &str = "2";
    pub const REJECT: &str = "3";
    pub const SEQUENCE_RESET: &str = "4";
    pub const LOGOUT: &str = "5";
    pub const EXECUTION_REPORT: &str = "8";
    pub const ORDER_CANCEL_REJECT: &str = "9";
    pub const LOGON: &str = "A";
    pub const NEWS: &str = "B";
    pub const NEW_ORDER_SINGLE: &str = "D";
    pub const ORDER_CANCEL_REQUEST: &str = "F";
    pub const ORDER_REPLACE_REQUEST: &str = "G";
    pub const ORDER_STATUS_REQUEST: &str = "H";
    pub const QUOTE_REQUEST: &str = "R";
    pub const QUOTE: &str = "S";
    pub const BUSINESS_MESSAGE_REJECT: &str = "j";
    pub const MASS_CANCEL_REQUEST: &str = "q";
    pub const MASS_CANCEL_REPORT: &str = "r";
    pub const SECURITY_LIST_REQUEST: &str = "x";
    pub const SECURITY_LIST: &str = "y";
    pub const QUOTE_REQUEST_REJECT: &str = "AG";
}
