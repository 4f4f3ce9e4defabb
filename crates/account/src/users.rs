//! Named tokens, each with a role. The daemon keeps only their hashes.
//!
//! They are in a file beside the records and not in them, so a backup of those brings back no token that was revoked. After a
//! backup of the whole folder, the daemon [holds](Hold).

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use qm_api::{Code, Problem};
use qm_primitives::{Digest, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Token;
use crate::brakes::Brake;
use crate::caller::Caller;
use crate::line::{Hold, Line};
use crate::{Keeper, Office};

/// In a daemon's folder.
pub const TOKENS_FILE: &str = "tokens.json";
const OWNER: &str = "owner";
const LONGEST_NAME: usize = 64;
const MAX_USERS: usize = 256;
/// The file remembers the work of so many names, the latest to be revoked.
const KEPT_ENDINGS: usize = 4 * MAX_USERS;

/// What a token may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// See orders, fills and balances, and change nothing.
    Read,
    /// That, and send, cancel and halt. For a maker: send rules, and pull.
    Trade,
    /// Only halt a trader or pull a maker's quotes, and see the status.
    Halt,
    /// Everything. Only the daemon's own `pass` and `token` have it.
    Owner,
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// A name and its role.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// Up to 64 letters, digits and `-_.@`, of which the first is a letter or a digit.
    pub name: String,
    /// What it may do.
    pub role: Role,
    /// The number of the user of the daemon's machine who may show it, besides root and the daemon's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uid: Option<u32>,
}

impl Grant {
    /// Whether a token could have this name. One that can is safe in a path.
    pub fn check_name(name: &str) -> Result<(), Problem> {
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte));
        if is_plain && name.len() <= LONGEST_NAME && name.starts_with(|first: char| first.is_ascii_alphanumeric()) {
            return Ok(());
        }
        let advice =
            format!("a name must be up to {LONGEST_NAME} letters, digits and -_.@, and begin with a letter or a digit");
        Err(Code::Malformed.because(advice))
    }
}

/// A new token. It is shown only this once.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Issued {
    /// The secret.
    pub token: String,
}

/// A caller who has shown a token.
#[derive(Clone, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    pub role: Role,
    hash: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    uid: Option<u32>,
    /// Clones share it, and a later token with this name does not.
    #[serde(skip)]
    is_revoked: Arc<AtomicBool>,
}

impl User {
    /// Whoever has the daemon's own secrets.
    pub fn owner() -> Self {
        Self { name: OWNER.into(), role: Role::Owner, hash: String::new(), uid: None, is_revoked: Arc::default() }
    }

    /// The office asks as it takes an order or a rule, so none can slip in behind the cancels of a revocation.
    pub fn check_not_revoked(&self) -> Result<(), Problem> {
        if self.is_revoked.load(SeqCst) {
            Err(Code::Unauthorized.because("this token has been revoked"))
        } else {
            Ok(())
        }
    }

    pub fn grant(&self) -> Grant {
        Grant { name: self.name.clone(), role: self.role, uid: self.uid }
    }

    /// Fails unless it is the owner, or has one of these roles.
    pub fn check(&self, roles: &[Role]) -> Result<(), Problem> {
        let Self { name, role, .. } = self;
        if *role == Role::Owner || roles.contains(role) {
            return Ok(());
        }
        Err(Code::Forbidden
            .because(format!("{name}'s token has the role `{role}`, which may not do that. Nothing was done")))
    }
}

/// That the work of a revoked token is to end. It is written with the token's removal, so the records' own cancel may be lost
/// to a crash, a full disk or a backup.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ending {
    /// The token's name.
    revoked: String,
    /// When that name was next given to a token, in microseconds.
    reissued_us: Option<u64>,
}

impl Ending {
    /// Those in a file of tokens.
    pub fn read(file: &Path) -> io::Result<Vec<Self>> {
        read_rows(file).map(|(_, endings)| endings)
    }

    /// Whether it is for the work that was taken from this user then.
    pub fn covers(&self, user: &str, taken: Time) -> bool {
        self.revoked == user && self.reissued_us.is_none_or(|reissued| taken.0 < reissued)
    }
}

/// The file is a list of these.
#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "a row is neither a token, with its name, role and hash, nor a revocation")]
enum Row {
    Token(User),
    Ending(Ending),
}

fn read_rows(file: &Path) -> io::Result<(Vec<User>, Vec<Ending>)> {
    let (mut named, mut endings) = (Vec::new(), Vec::new());
    for row in serde_json::from_str::<Vec<Row>>(qm_api::read_if_present(file)?.as_deref().unwrap_or("[]"))? {
        match row {
            Row::Token(user) => named.push(user),
            Row::Ending(ending) => endings.push(ending),
        }
    }
    Ok((named, endings))
}

/// The named tokens of one daemon. Clones share them. The default has no file.
#[derive(Clone, Default)]
pub struct Users {
    file: Option<PathBuf>,
    named: Arc<Mutex<Vec<User>>>,
    /// Oldest first. Held over a change and its write, which `named` never is, so that a slow disk keeps no caller out.
    endings: Arc<Mutex<Vec<Ending>>>,
    hold: Arc<OnceLock<Hold>>,
    /// Those that have been revoked, until a caller has been told that the ledger has that. Till then it may ask again.
    unconfirmed: Arc<Mutex<Vec<User>>>,
    /// The other users of this machine who may show any token.
    trusted_uids: Vec<u32>,
}

fn hash(token: &str) -> String {
    hex::encode(Digest::of("quillmark named token", token).0)
}

impl Users {
    /// A missing file holds none.
    pub fn read(file: PathBuf) -> io::Result<Self> {
        let (named, endings) = read_rows(&file)?;
        // An earlier life may have told its caller to ask again.
        let unconfirmed = endings.iter().filter(|ending| ending.reissued_us.is_none()).map(|ending| User {
            name: ending.revoked.clone(),
            role: Role::Trade,
            is_revoked: Arc::new(true.into()),
            ..User::owner()
        });
        let unconfirmed = Arc::new(Vec::from_iter(unconfirmed).into());
        let (named, endings) = (Arc::new(named.into()), Arc::new(endings.into()));
        Ok(Self { file: Some(file), named, endings, unconfirmed, ..Self::default() })
    }

    /// Takes every token from these users of this machine too.
    #[must_use]
    pub fn trusting(self, trusted_uids: Vec<u32>) -> Self {
        Self { trusted_uids, ..self }
    }

    /// Fails if a lasting token is shown by a user of this machine that it is not for.
    pub fn check_caller(&self, user: &User, caller: &Caller) -> Result<(), Problem> {
        let own = [0, rustix::process::geteuid().as_raw()];
        let advice = match caller {
            Caller::Remote => return Ok(()),
            Caller::Local(uid) if own.iter().chain(&self.trusted_uids).chain(&user.uid).any(|it| it == uid) => {
                return Ok(());
            }
            Caller::Local(uid) => format!(
                "{}'s token is not for user {uid} of this machine: give that user one with `quillmark token add --uid {uid}`, or \
                 start the daemon with --trust-uid {uid}",
                user.name
            ),
            Caller::Unknown(why) => format!("the daemon cannot tell which user is calling ({why}): show `pass`"),
        };
        Err(Code::Forbidden.because(advice))
    }

    pub fn put_under(&self, hold: &Hold) {
        self.hold.get_or_init(|| hold.clone());
    }

    /// Whose a secret is. The `own` ones are the owner's.
    pub fn identify(&self, shown: &str, own: &[&Token]) -> Option<User> {
        if own.iter().any(|secret| secret.is(shown)) {
            return Some(User::owner());
        }
        let hash = hash(shown);
        self.named().iter().find(|user| user.hash == hash).cloned()
    }

    /// Fails once a user's token has been revoked, and while it may have been. A connection that lasts asks before each thing that it does.
    pub fn check(&self, user: &User) -> Result<(), Problem> {
        self.check_for(user, false)
    }

    /// The same, for a call that may only brake.
    pub fn check_for(&self, user: &User, is_brake: bool) -> Result<(), Problem> {
        user.check_not_revoked()?;
        self.hold.get().filter(|_| user.role != Role::Owner).map_or(Ok(()), |hold| hold.check_tokens(is_brake))
    }

    pub fn list(&self) -> Vec<Grant> {
        self.named().iter().map(User::grant).collect()
    }

    pub fn issue(&self, Grant { name, role, uid }: Grant) -> Result<Issued, Problem> {
        Grant::check_name(&name)?;
        let token = Token::random().expose().to_owned();
        self.change(|named, endings| {
            if role == Role::Owner {
                Err("the role must be read, trade or halt".into())
            } else if named.iter().map(|user| &*user.name).chain([OWNER]).any(|it| it.eq_ignore_ascii_case(&name)) {
                Err(format!("{name} has a token already: revoke it first, or choose another name"))
            } else if named.len() >= MAX_USERS {
                Err(format!("there are {MAX_USERS} tokens: revoke one first"))
            } else {
                for ending in endings.iter_mut().filter(|ending| ending.revoked == name) {
                    ending.reissued_us.get_or_insert(Time::now().0);
                }
                named.push(User { name, role, hash: hash(&token), uid, is_revoked: Arc::default() });
                Ok(())
            }
        })?;
        Ok(Issued { token })
    }

    /// Refuses a token from now on, whatever the disk does. [`Self::revoke`] makes that last.
    pub fn bar(&self, name: &str) -> Result<User, Problem> {
        let unknown = || Code::Malformed.because(format!("no token is named {name:?}: see `quillmark token list`"));
        let mut unconfirmed = self.unconfirmed.lock().unwrap_or_else(PoisonError::into_inner);
        let user =
            self.named().iter().chain(&*unconfirmed).find(|user| user.name == name).cloned().ok_or_else(unknown)?;
        if !user.is_revoked.swap(true, SeqCst) {
            unconfirmed.push(user.clone());
        }
        Ok(user)
    }

    pub fn forget_revoked(&self, name: &str) {
        self.unconfirmed.lock().unwrap_or_else(PoisonError::into_inner).retain(|user| user.name != name);
    }

    /// Takes a token out of the file, and notes there that its work is to end.
    pub fn revoke(&self, name: &str) -> Result<(), Problem> {
        self.remove(name, true)
    }

    /// The same for one whose work is to go on.
    pub fn revoke_only(&self, name: &str) -> Result<(), Problem> {
        self.remove(name, false)
    }

    fn remove(&self, name: &str, ends_work: bool) -> Result<(), Problem> {
        let barred = self.bar(name)?;
        let saved = self.change(|named, endings| {
            named.retain(|user| user.hash != barred.hash);
            if ends_work && barred.role == Role::Trade {
                endings.retain(|ending| ending.revoked != name);
                endings.push(Ending { revoked: name.into(), reissued_us: None });
                endings.drain(..endings.len().saturating_sub(KEPT_ENDINGS));
            }
            Ok(())
        });
        saved
            .map_err(|problem| problem.code.because(format!("{problem}. It is refused until a restart: try again")))?;
        self.hold.get().map_or(Ok(()), Hold::count_revocation).map_err(|error| {
            Code::NotSaved.because(format!("it is revoked, but a backup of the folder could undo that: {error}"))
        })
    }

    fn change(&self, edit: impl FnOnce(&mut Vec<User>, &mut Vec<Ending>) -> Result<(), String>) -> Result<(), Problem> {
        let mut kept_endings = self.endings.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut named, mut endings) = (self.named().clone(), kept_endings.clone());
        edit(&mut named, &mut endings).map_err(|advice| Code::Malformed.because(advice))?;
        if let Some(file) = &self.file {
            let rows = named.iter().cloned().map(Row::Token).chain(endings.iter().cloned().map(Row::Ending));
            let write = || qm_net::write_privately(file, &[&serde_json::to_vec_pretty(&Vec::from_iter(rows))?]);
            write().map_err(|error| Code::NotSaved.because(format!("the file of tokens is as it was: {error}")))?;
        }
        (*self.named(), *kept_endings) = (named, endings);
        Ok(())
    }

    fn named(&self) -> MutexGuard<'_, Vec<User>> {
        self.named.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A keeper that goes on working at what its users have sent.
pub trait Delegated: Keeper {
    /// What stops all of a user's work, and perhaps more.
    fn brake_for(user: &str) -> Brake;

    fn cancel_for(&mut self, line: &mut Line, now: Time, user: &str) -> Result<(), Problem>;
}

/// Cancels all that a user has sent, which must be [barred](Users::bar) first. A restart ends its orders and its rules,
/// and its parents by the [`Ending`] in the file. So no crash can leave a token revoked and its work going on.
pub async fn cancel_work<K: Delegated>(office: &Office<K>, user: User) -> Result<(), Problem> {
    if user.role != Role::Trade {
        return Ok(());
    }
    let brake = K::brake_for(&user.name);
    office.brake(brake, move |keeper, line| keeper.cancel_for(line, Time::now(), &user.name), |_, _, ()| ()).await
}
