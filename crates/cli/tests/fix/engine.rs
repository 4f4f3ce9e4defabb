//! hotfix as the client, behind a switch that can lose what the daemon sends, or cut the line.
//!
//! hotfix cannot put a Password in its Logon, so the switch adds one, with hotfix's own codec.

use std::path::{Path, PathBuf};

use hotfix::application::{Application, InboundDecision, OutboundDecision};
use hotfix::config::SessionConfig;
use hotfix::initiator::Initiator;
use hotfix::message::parser::Parser;
use hotfix::message::{OutboundMessage, Part};
use hotfix::session::Status;
use hotfix::store::InMemoryMessageStore;
use hotfix::{Message, fix44};
use hotfix_message::dict::Dictionary;
use hotfix_message::message::Config;
use hotfix_message::parsed_message::ParsedMessage;
use hotfix_message::{Field, MessageBuilder, RepeatingGroup, TagU32};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};

use crate::{Seen, read, soon};

#[derive(Clone, Copy, PartialEq)]
pub enum Line {
    Whole,
    /// What the daemon sends is lost.
    Deaf,
    Cut,
}

/// `type|tag=value|...`
#[derive(Clone)]
struct Text(String);

impl OutboundMessage for Text {
    fn write(&self, message: &mut Message) {
        let mut group = RepeatingGroup::new(fix44::NO_RELATED_SYM, fix44::SYMBOL);
        for (tag, value) in self.0.split('|').filter_map(|it| it.split_once('=')) {
            let field = Field::new(TagU32::new(tag.parse().unwrap()).unwrap(), value.into());
            let is_grouped = self.message_type() == "R" && !["131", "146"].contains(&tag);
            if is_grouped { group.store_field(field) } else { message.store_field(field) }
        }
        if self.message_type() == "R" {
            message.set_groups(vec![group]).unwrap();
        }
    }

    fn message_type(&self) -> &str {
        self.0.split('|').next().unwrap()
    }
}

struct Inbox(mpsc::UnboundedSender<Seen>, watch::Sender<bool>);

#[async_trait::async_trait]
impl Application for Inbox {
    type Outbound = Text;

    async fn on_outbound_message(&self, _: &Text) -> OutboundDecision {
        OutboundDecision::Send
    }

    async fn on_inbound_message(&self, message: &Message) -> InboundDecision {
        _ = self.0.send(Seen::of(&message.clone().encode(&Config::default()).unwrap()));
        InboundDecision::Accept
    }

    async fn on_logout(&mut self, _: &str) {}

    async fn on_logon(&mut self) {}

    async fn on_state_change(&self, _: &Status, to: &Status) {
        self.1.send_replace(matches!(to, Status::Active));
    }
}

pub struct Engine {
    initiator: Initiator<Text>,
    inbox: mpsc::UnboundedReceiver<Seen>,
    is_active: watch::Receiver<bool>,
    line: watch::Sender<Line>,
    /// What hotfix has given its application.
    pub seen: Vec<Seen>,
    /// What has passed the switch either way, or been lost in it.
    pub wire: watch::Receiver<Vec<Seen>>,
}

impl Engine {
    pub async fn start(home: &Path) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = SessionConfig {
            begin_string: "FIX.4.4".into(),
            sender_comp_id: "FUND".into(),
            target_comp_id: "QUILLMARK".into(),
            data_dictionary_path: None,
            connection_host: "127.0.0.1".into(),
            connection_port: listener.local_addr().unwrap().port(),
            tls_config: None,
            heartbeat_interval: 5,
            logon_timeout: 30,
            logout_timeout: 30,
            reconnect_interval: 1,
            reset_on_logon: false,
            schedule: None,
            validation: Default::default(),
        };
        let ((line, switched), (tap, wire)) = (watch::channel(Line::Whole), watch::channel(Vec::new()));
        tokio::spawn(switch(listener, home.into(), switched, tap));
        let ((deliver, inbox), (activate, is_active)) = (mpsc::unbounded_channel(), watch::channel(false));
        let initiator = Initiator::start(config, Inbox(deliver, activate), InMemoryMessageStore::default());
        Self { initiator: initiator.await.unwrap(), inbox, is_active, line, seen: Vec::new(), wire }
    }

    pub async fn send(&mut self, text: &str) {
        soon(self.is_active.wait_for(|&it| it)).await.unwrap();
        self.initiator.send(Text(text.into())).await.unwrap();
    }

    /// The next message that fits.
    pub async fn until(&mut self, fits: impl Fn(&Seen) -> bool) -> Seen {
        loop {
            let seen = soon(self.inbox.recv()).await.unwrap();
            self.seen.push(seen.clone());
            if fits(&seen) {
                return seen;
            }
        }
    }

    pub async fn ask(&mut self, text: &str) -> Seen {
        self.send(text).await;
        self.until(|_| true).await
    }

    pub async fn set(&mut self, line: Line) {
        self.line.send_replace(line);
        if line == Line::Cut {
            soon(self.is_active.wait_for(|&it| !it)).await.unwrap();
        }
    }

    pub async fn log_out(&mut self) {
        soon(self.is_active.wait_for(|&it| it)).await.unwrap();
        self.initiator.session_handle().shutdown(false).await.unwrap();
        soon(self.initiator.wait_for_shutdown()).await;
    }
}

async fn switch(listener: TcpListener, home: PathBuf, mut line: watch::Receiver<Line>, tap: watch::Sender<Vec<Seen>>) {
    let builder = MessageBuilder::new(Dictionary::fix44(), Config::default()).unwrap();
    loop {
        let (mut client, _) = listener.accept().await.unwrap();
        let Ok(mut daemon) = TcpStream::connect(read(&home, "fix-address")).await else { continue };
        let (mut parsers, mut up, mut down) = ([Parser::default(), Parser::default()], [0; 4096], [0; 4096]);
        while *line.borrow() != Line::Cut {
            let (side, bytes) = tokio::select! {
                count = client.read(&mut up) => (0, &up[..count.unwrap_or(0)]),
                count = daemon.read(&mut down) => (1, &down[..count.unwrap_or(0)]),
                changed = line.changed() => if changed.is_ok() { continue } else { return },
            };
            if bytes.is_empty() {
                break;
            }
            for raw in parsers[side].parse(bytes) {
                let seen = Seen::of(raw.as_bytes());
                let is_lost = side == 1 && *line.borrow() == Line::Deaf;
                let bytes = match builder.build(raw.as_bytes()) {
                    ParsedMessage::Valid(mut logon) if side == 0 && seen.has("35=A") => {
                        logon.set(fix44::PASSWORD, read(&home, "token").as_str());
                        logon.encode(&Config::default()).unwrap()
                    }
                    _ => raw.as_bytes().to_vec(),
                };
                tap.send_modify(|wire| wire.push(seen));
                if !is_lost {
                    _ = if side == 0 { &mut daemon } else { &mut client }.write_all(&bytes).await;
                }
            }
        }
    }
}
