//! Real shells on loopback. Nothing here asserts how long a thing takes, only that it happens.

mod hostile;
mod shortcuts;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{Digest, SigningKey, Time, encode};
use qm_protocol::{Action, Core, Endpoint, Event, Message, Peer, RelayId, Urgency, WorkerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::tls::{Stream, Tls};
use crate::{Bounds, Settings, Shell};

const VENUE: Digest = Digest([7; 32]);

/// Does what it is told, and reports what happens to it.
struct Puppet(Vec<Action<Note>>);

enum Note {
    Do(Box<Action<Note>>),
    DoAll(Vec<Action<Note>>),
    Saw(Box<Event<Note>>),
    /// Holds the core up until the sender is dropped.
    Wait(std::sync::mpsc::Receiver<()>),
    Panic,
}

impl Core for Puppet {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        match event {
            Event::Start => out.append(&mut self.0),
            Event::Note(Note::Do(action)) => out.push(*action),
            Event::Note(Note::DoAll(actions)) => out.extend(actions),
            Event::Note(Note::Wait(release)) => _ = release.recv(),
            Event::Note(Note::Panic) => panic!("as told"),
            // The machine's clock may be set at any time, and no test here is about that.
            Event::ClockSet(_) => {}
            event => out.push(Action::Report(Note::Saw(Box::new(event)))),
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

/// No other test is given it, for as long as this process lives.
pub(crate) fn free_address() -> String {
    static GIVEN: std::sync::Mutex<(Vec<crate::Ports>, u16)> = std::sync::Mutex::new((Vec::new(), 0));
    let (blocks, count) = &mut *GIVEN.lock().unwrap();
    let nth = *count % crate::Ports::COUNT;
    if nth == 0 {
        blocks.push(crate::Ports::claim().unwrap());
    }
    *count += 1;
    blocks.last().unwrap().address(nth)
}

struct Party {
    peer: Peer,
    endpoint: Endpoint,
    settings: Settings,
}

impl Party {
    fn new(number: u8) -> Self {
        let key = SigningKey::from_seed(&[number; 32]);
        let address = free_address();
        let endpoint = Endpoint { key: key.public(), address: address.clone() };
        Self {
            peer: Peer::Relay(RelayId(number.into())),
            endpoint,
            settings: Settings::taking_everything(key, VENUE).listen(address),
        }
    }

    fn start(&self, knows: &[(&Self, bool)]) -> Shell<Note> {
        let know =
            |&(other, dial): &(&Self, bool)| Action::Know { peer: other.peer, endpoint: other.endpoint.clone(), dial };
        Shell::start(Puppet(knows.iter().map(know).collect()), self.settings.clone()).unwrap()
    }

    /// A guest's connection to this party, for a test to write anything on.
    async fn raw_call(&self) -> std::io::Result<Stream> {
        self.raw_call_as(SigningKey::from_seed(&[99; 32])).await
    }

    async fn raw_call_as(&self, key: SigningKey) -> std::io::Result<Stream> {
        let tls = Tls::new(key).unwrap();
        let (mut stream, _) = tls.connect(TcpStream::connect(&self.endpoint.address).await?).await?;
        stream.write_all(&encode(&(VENUE, false, 0u64))).await?;
        stream.flush().await?;
        stream.read_u64_le().await.map(|_| stream)
    }
}

async fn next(shell: &mut Shell<Note>) -> Event<Note> {
    match tokio::time::timeout(Duration::from_secs(60), shell.report()).await {
        Ok(Ok(Note::Saw(event))) => *event,
        _ => panic!("no event came"),
    }
}

async fn connected(shell: &mut Shell<Note>) -> Peer {
    let Event::Connected { peer, .. } = next(shell).await else { panic!("expected a link") };
    peer
}

async fn message(shell: &mut Shell<Note>) -> Message {
    let Event::Message(_, message) = next(shell).await else { panic!("expected a message") };
    message
}

async fn act(shell: &Shell<Note>, action: Action<Note>) {
    shell.notes().send(Note::Do(Box::new(action))).await.unwrap();
}

async fn pair() -> ([Party; 2], [Shell<Note>; 2]) {
    let (a, b) = (Party::new(1), Party::new(2));
    let mut shells = [a.start(&[(&b, true)]), b.start(&[(&a, false)])];
    assert_eq!(connected(&mut shells[0]).await, b.peer);
    assert_eq!(connected(&mut shells[1]).await, a.peer);
    ([a, b], shells)
}

/// A link is reported before its second connection is made, and ends at once if that fails. This one has both, and the
/// caller has heard from it on each.
async fn pair_with_both_lanes() -> ([Party; 2], [Shell<Note>; 2]) {
    let ([a, b], [mut caller, listener]) = pair().await;
    for sent in [small(1), bulky(1)] {
        act(&listener, Action::Send(vec![a.peer], sent.clone())).await;
        assert_eq!(message(&mut caller).await, sent);
    }
    ([a, b], [caller, listener])
}

#[tokio::test]
async fn a_listed_process_shows_a_pass_though_it_takes_no_calls() {
    let (mut a, b) = (Party::new(1), Party::new(2));
    (a.settings.listen, a.settings.is_listed) = (None, true);
    let listener = tokio::net::TcpListener::bind(&b.endpoint.address).await.unwrap();
    let (_shell, mut pass) = (a.start(&[(&b, true)]), [0; crate::pass::PASS_BYTES]);
    listener.accept().await.unwrap().0.read_exact(&mut pass).await.unwrap();
    let key = crate::PassKey::new(&VENUE, &b.settings.identity, &a.endpoint.key, &a.endpoint.key).unwrap();
    assert!(key.check(&pass).is_some());
}

fn small(number: u8) -> Message {
    Message::Fetch(Digest([number; 32]))
}

fn bulky(bytes: usize) -> Message {
    Message::Proof(Slot(3), Arc::new(vec![1; bytes]))
}

#[tokio::test]
async fn messages_arrive_in_order_and_are_counted_under_their_slot() {
    let ([a, b], [sender, mut receiver]) = pair().await;
    for number in 0..=255 {
        act(&sender, Action::Send(vec![b.peer], small(number))).await;
    }
    for number in 0..=255 {
        assert_eq!(message(&mut receiver).await, small(number));
    }
    act(&sender, Action::Send(vec![b.peer, a.peer], bulky(3 << 20))).await;
    assert_eq!(message(&mut receiver).await, bulky(3 << 20));
    let received = b.settings.meter.take_traffic()[&Slot(3)];
    assert_eq!((received.messages_in, received.bytes_in), (1, 4 + encode(&bulky(3 << 20)).len() as u64));
}

#[tokio::test]
async fn an_urgent_message_passes_bulk_that_cannot_move() {
    /// Holds its note, and with it the bulk lane's allowance, until the test is over.
    struct Busy(std::sync::mpsc::Receiver<()>);
    /// Hands proofs to the busy worker, and reports the rest.
    struct Router(Puppet);

    impl Core for Busy {
        type Note = Note;
        fn handle(&mut self, _: Time, _: Event<Note>, _: &mut Vec<Action<Note>>) {
            let _ = self.0.recv();
        }
        fn wake_at(&self) -> Option<Time> {
            None
        }
    }
    impl Core for Router {
        type Note = Note;
        fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
            match event {
                Event::Message(_, Message::Proof(..)) => {
                    out.push(Action::Tell(WorkerId(0), Note::Saw(Box::new(event))))
                }
                event => self.0.handle(now, event, out),
            }
        }
        fn wake_at(&self) -> Option<Time> {
            None
        }
    }

    let (a, mut b) = (Party::new(1), Party::new(2));
    b.settings.bounds.frame_bytes = 2 << 20;
    let (_over, wait) = std::sync::mpsc::channel();
    let know = Action::Know { peer: a.peer, endpoint: a.endpoint.clone(), dial: false };
    let start = vec![know, Action::Spawn(WorkerId(0), Urgency::Now, Box::new(Busy(wait)))];
    let mut receiver = Shell::start(Router(Puppet(start)), b.settings.clone()).unwrap();
    let mut sender = a.start(&[(&b, true)]);
    connected(&mut sender).await;
    connected(&mut receiver).await;
    for _ in 0..100 {
        act(&sender, Action::Send(vec![b.peer], bulky(1 << 20))).await;
    }
    act(&sender, Action::Send(vec![b.peer], small(1))).await;
    assert_eq!(message(&mut receiver).await, small(1));
    assert!(b.settings.meter.take_traffic().get(&Slot(3)).is_none_or(|traffic| traffic.messages_in <= 1));
}

#[tokio::test]
async fn a_bad_frame_ends_its_own_link_and_no_other() {
    let ([_, b], [sender, mut receiver]) = pair().await;
    let oversize = (Bounds::default().guest_frame_bytes + 1).to_le_bytes();
    for (bytes, truncate) in [(&oversize[..], false), (&[1, 0, 0, 0, 0xee], false), (&[9, 0, 0, 0, 1], true)] {
        let mut stream = b.raw_call().await.unwrap();
        let guest = connected(&mut receiver).await;
        assert!(matches!(guest, Peer::Guest(_)));
        stream.write_all(bytes).await.unwrap();
        if truncate { stream.shutdown().await } else { stream.flush().await }.unwrap();
        assert!(matches!(next(&mut receiver).await, Event::Disconnected(peer) if peer == guest));
        act(&sender, Action::Send(vec![b.peer], small(1))).await;
        assert_eq!(message(&mut receiver).await, small(1));
    }
}

#[tokio::test]
async fn guests_are_bounded_and_one_that_does_not_read_is_dropped() {
    let mut host = Party::new(1);
    host.settings.bounds = Bounds { guests: 1, guest_queue_bytes: 1 << 20, ..Bounds::default() };
    let mut shell = host.start(&[]);
    let _deaf = host.raw_call().await.unwrap();
    let guest = connected(&mut shell).await;
    assert!(host.raw_call().await.is_err());
    for _ in 0..100 {
        act(&shell, Action::Send(vec![guest], bulky(1 << 20))).await;
    }
    assert!(matches!(next(&mut shell).await, Event::Disconnected(peer) if peer == guest));
    assert!(host.raw_call().await.is_ok());
}

#[tokio::test]
async fn an_impostor_at_the_right_address_gets_no_link() {
    let (caller, real) = (Party::new(1), Party::new(2));
    let mut impostor = Party::new(3);
    impostor.settings.listen = real.settings.listen.clone();
    let (mut calling, posing) = (caller.start(&[(&real, true)]), impostor.start(&[(&caller, false)]));
    while impostor.settings.meter.callers_refused.get() < 2 {
        assert_eq!(impostor.settings.meter.peers() + caller.settings.meter.peers(), 0);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    drop(posing);
    while TcpListener::bind(&real.endpoint.address).is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let _answering = real.start(&[(&caller, false)]);
    assert!(matches!(next(&mut calling).await, Event::Connected { key, .. } if key == real.endpoint.key));
}

#[tokio::test]
async fn a_long_partition_ends_the_link_and_it_comes_back() {
    let ([a, b], [mut sender, mut receiver]) = pair_with_both_lanes().await;
    b.settings.cable.set_plugged(false);
    act(&sender, Action::Send(vec![b.peer], small(1))).await;
    assert!(matches!(next(&mut sender).await, Event::Disconnected(_)));
    assert!(matches!(next(&mut receiver).await, Event::Disconnected(_)));
    b.settings.cable.set_plugged(true);
    assert_eq!((connected(&mut sender).await, connected(&mut receiver).await), (b.peer, a.peer));
    act(&sender, Action::Send(vec![b.peer], small(2))).await;
    assert_eq!(message(&mut receiver).await, small(2));
}

/// Passes calls on to `address`, and all their bytes `delay` late, each way. Gives its own address.
async fn slow_path(address: String, delay: Duration) -> String {
    async fn pass_late(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) {
        let (queue, mut queued) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut bytes = Vec::new();
            while from.read_buf(&mut bytes).await.is_ok_and(|read| read > 0) {
                _ = queue.send((tokio::time::Instant::now() + delay, std::mem::take(&mut bytes)));
            }
        });
        while let Some((due, bytes)) = queued.recv().await {
            tokio::time::sleep_until(due).await;
            _ = to.write_all(&bytes).await;
        }
    }
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            let Ok(callee) = TcpStream::connect(&address).await else { continue };
            let (caller, callee) = (caller.into_split(), callee.into_split());
            tokio::spawn(pass_late(caller.0, callee.1, delay));
            tokio::spawn(pass_late(callee.0, caller.1, delay));
        }
    });
    own
}

#[tokio::test]
async fn peers_that_call_each_other_over_a_path_of_seconds_get_a_link_with_both_lanes() {
    let mut parties = [Party::new(1), Party::new(2)];
    for (caller, callee) in [(0, 1), (1, 0)] {
        let address = parties[callee].endpoint.address.clone();
        parties[caller].settings.via.insert(address.clone(), slow_path(address, Duration::from_millis(2200)).await);
    }
    let [a, b] = &parties;
    let (mut sender, mut receiver) = (a.start(&[(b, true)]), b.start(&[(a, true)]));
    let talk = async {
        loop {
            if let Event::Connected { .. } = next(&mut sender).await {
                act(&sender, Action::Send(vec![b.peer], bulky(1 << 20))).await;
            }
        }
    };
    let listen = async { while !matches!(next(&mut receiver).await, Event::Message(..)) {} };
    tokio::select! {
        () = talk => {}
        heard = tokio::time::timeout(Duration::from_secs(60), listen) => heard.expect("the bulk lane never came up"),
    }
    // Each side may have dropped the call that lost, and nothing else.
    assert!(parties.iter().all(|party| party.settings.meter.links_lost.get() <= 1));
}

#[tokio::test]
async fn a_cable_that_is_cut_from_one_peer_still_reaches_the_others() {
    let [a, b, c] = [1, 2, 3].map(Party::new);
    a.settings.cable.set_cut_from([b.peer]);
    let _others = [b.start(&[(&a, false)]), c.start(&[(&a, false)])];
    let mut caller = a.start(&[(&b, true), (&c, true)]);
    assert_eq!(connected(&mut caller).await, c.peer);
    assert!(tokio::time::timeout(Duration::from_millis(500), next(&mut caller)).await.is_err());
    a.settings.cable.set_cut_from([]);
    assert_eq!(connected(&mut caller).await, b.peer);
}

#[tokio::test]
async fn a_cable_with_a_lag_delays_handshakes_and_messages_and_keeps_their_order() {
    let lag = Duration::from_millis(150);
    let (mut a, b, start) = (Party::new(1), Party::new(2), std::time::Instant::now());
    a.settings.cable = crate::Cable::with_delay_line();
    a.settings.cable.set_lag(lag);
    let (mut sender, mut receiver) = (a.start(&[(&b, true)]), b.start(&[(&a, false)]));
    assert_eq!((connected(&mut sender).await, connected(&mut receiver).await), (b.peer, a.peer));
    // TCP's first segment, and the caller's two flights of TLS.
    assert!(start.elapsed() >= 3 * lag);

    let start = std::time::Instant::now();
    act(&sender, Action::Send(vec![b.peer], small(1))).await;
    act(&sender, Action::Send(vec![b.peer], small(2))).await;
    assert_eq!((message(&mut receiver).await, message(&mut receiver).await), (small(1), small(2)));
    assert!(start.elapsed() >= lag);
}

#[tokio::test]
async fn a_worker_sends_by_itself_and_its_panic_halts_the_process() {
    let ([_, b], [mut sender, mut receiver]) = pair().await;
    let worker = Puppet(vec![Action::Send(vec![b.peer], small(5))]);
    act(&sender, Action::Spawn(WorkerId(4), Urgency::Background, Box::new(worker))).await;
    assert_eq!(message(&mut receiver).await, small(5));
    act(&sender, Action::Tell(WorkerId(4), Note::Panic)).await;
    assert_eq!(sender.halted().await.0, "the thread worker-4 panicked");
    assert!(matches!(next(&mut receiver).await, Event::Disconnected(_)));
}

#[tokio::test]
async fn clients_that_share_threads_each_have_their_own_link_and_stop_alone() {
    let relay = Party::new(1);
    let mut server = relay.start(&[]);
    let start = |number| {
        let know = Action::Know { peer: relay.peer, endpoint: relay.endpoint.clone(), dial: true };
        Shell::start_among_many(
            Puppet(vec![know]),
            Settings::taking_everything(SigningKey::from_seed(&[number; 32]), VENUE),
        )
        .unwrap()
    };
    let mut one = start(2);
    let first = connected(&mut server).await;
    let mut other = start(3);
    let second = connected(&mut server).await;
    assert_eq!([connected(&mut one).await, connected(&mut other).await], [relay.peer; 2]);

    one.notes().send(Note::Panic).await.ok();
    one.halted().await;
    assert!(matches!(next(&mut server).await, Event::Disconnected(peer) if peer == first));
    act(&server, Action::Send(vec![second], small(5))).await;
    assert_eq!(message(&mut other).await, small(5));
}

#[tokio::test]
async fn two_servers_pad_a_new_link_in_turn_and_their_cores_hear_nothing_of_it() {
    let mut parties = [1, 2].map(Party::new);
    parties.iter_mut().for_each(|party| party.settings.burst_bytes = 40_000);
    let [a, b] = &parties;
    let mut shells = [a.start(&[(b, true)]), b.start(&[(a, false)])];
    assert_eq!([connected(&mut shells[0]).await, connected(&mut shells[1]).await], [b.peer, a.peer]);
    let padded = async {
        while parties.iter().any(|party| party.settings.meter.sent_bytes() < (8 + 16 + 32) << 10) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), padded).await.unwrap();
    act(&shells[0], Action::Send(vec![b.peer], Message::Transit(7))).await;
    assert!(matches!(message(&mut shells[1]).await, Message::Transit(7)));
}

#[tokio::test]
async fn what_a_client_sends_in_one_step_takes_one_tls_record() {
    const FRAMES: u64 = 200;
    let (relay, proxy) = (Party::new(2), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let via = [(relay.endpoint.address.clone(), proxy.local_addr().unwrap().to_string())].into();
    let settings = Settings { via, ..Settings::taking_everything(SigningKey::from_seed(&[1; 32]), VENUE) };
    let (_server, mut client) = (relay.start(&[]), Party { settings, ..Party::new(1) }.start(&[(&relay, true)]));
    let (mut from_client, mut to_client) = proxy.accept().await.unwrap().0.into_split();
    let (mut from_relay, mut to_relay) = TcpStream::connect(&relay.endpoint.address).await.unwrap().into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_relay, &mut to_client).await });
    tokio::select! {
        _ = tokio::io::copy(&mut from_client, &mut to_relay) => panic!("the link has ended"),
        _ = connected(&mut client) => {}
    }
    let whole = FRAMES as usize * crate::frame::encode(&small(1)).unwrap().len();
    for _ in 0..20 {
        let sends = (0..FRAMES).map(|_| Action::Send(vec![relay.peer], small(1)));
        client.notes().send(Note::DoAll(sends.collect())).await.unwrap();
        // A record's body has a type and a tag besides its bytes.
        let mut carried = crate::frame::HEARTBEAT.len();
        while carried == crate::frame::HEARTBEAT.len() {
            from_client.read_exact(&mut [0; 3]).await.unwrap();
            let mut body = vec![0; from_client.read_u16().await.unwrap().into()];
            carried = from_client.read_exact(&mut body).await.unwrap() - 17;
        }
        assert!(carried >= whole, "a record has {carried} of {whole} bytes");
    }
}

/// A core naps between guests' letters only while they come thick, so this sends them in pairs.
#[tokio::test]
async fn a_core_that_guests_keep_busy_gets_their_letters_in_order_and_its_own_between() {
    let host = Party::new(1);
    let mut shell = host.start(&[]);
    let mut stream = host.raw_call().await.unwrap();
    connected(&mut shell).await;
    for number in 0..100 {
        let pair = [small(number), small(number + 1)];
        stream.write_all(&pair.each_ref().map(|it| encode(&encode(it))).concat()).await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!([message(&mut shell).await, message(&mut shell).await], pair);
        if number % 2 == 0 {
            act(&shell, Action::Report(Note::Saw(Box::new(Event::Tick)))).await;
            assert!(matches!(next(&mut shell).await, Event::Tick));
        }
    }
}

/// The core is held up in the middle of its actions, by reports that nobody takes.
#[tokio::test]
async fn a_guests_frames_of_one_step_leave_together_whatever_lies_between() {
    let host = Party::new(1);
    let mut shell = host.start(&[]);
    let mut stream = host.raw_call().await.unwrap();
    let guest = connected(&mut shell).await;
    let send = |number| [Action::Send(vec![guest], small(number))];
    let reports = (0..=crate::shell::WAITING_NOTES).map(|_| Action::Report(Note::Panic));
    shell.notes().send(Note::DoAll(send(1).into_iter().chain(reports).chain(send(2)).collect())).await.unwrap();
    let both = tokio::time::timeout(Duration::from_secs(10), frames(&mut stream, 2)).await;
    assert_eq!(both.expect("the second waits for the reports"), [small(1), small(2)]);
}

#[tokio::test]
async fn a_guest_gets_what_it_was_sent_before_a_hangup_and_nothing_after() {
    let host = Party::new(1);
    let mut shell = host.start(&[]);
    for _ in 0..50 {
        let mut stream = host.raw_call().await.unwrap();
        let guest = connected(&mut shell).await;
        // Its first heartbeat shows that the link is being served.
        assert_eq!(stream.read_u32_le().await.unwrap(), 0);
        let send = |number| Action::Send(vec![guest], small(number));
        shell.notes().send(Note::DoAll(vec![send(1), Action::Hangup(guest), send(2)])).await.unwrap();
        assert_eq!(frames(&mut stream, 2).await, [small(1)]);
        assert!(matches!(next(&mut shell).await, Event::Disconnected(_)));
    }
}

/// The next messages on a guest's connection, up to so many or to its end.
async fn frames(stream: &mut Stream, most: usize) -> Vec<Message> {
    let mut messages = Vec::new();
    while messages.len() < most
        && let Ok(length) = stream.read_u32_le().await
    {
        let mut bytes = vec![0; length as usize];
        stream.read_exact(&mut bytes).await.unwrap();
        messages.extend((length > 0).then(|| borsh::from_slice::<Message>(&bytes).unwrap()));
    }
    messages
}
