//! The PKCS#11 sessions that a process has with each token. A session serves one call at a time, so concurrent
//! calls open further ones. A session that the token has dropped is reopened, and a module that keeps failing is
//! finalized and initialized again.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    object::{Attribute, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    types::AuthPin,
};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

use crate::{Token, file::read_private_file};

/// How long an exit, or the reset of a module, waits for a call that a token has not answered.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

const MAX_SESSION_COUNT: usize = 32;

static SESSIONS: Mutex<BTreeMap<Token, Arc<TokenSession>>> = Mutex::new(BTreeMap::new());

/// The modules that this crate has initialized. It never finalizes one that the program has initialized itself.
static OWN_MODULES: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// How often a module has been finalized. Every operation holds a read lock, since `C_Finalize` must run alone.
static RESET_COUNT: RwLock<u64> = RwLock::new(0);

/// Closes every token's session. A token has few of them, and may keep those of a process that has exited.
pub fn close_token_sessions() {
    for session in SESSIONS.lock().values() {
        if let Some(mut state) = session.state.try_lock_for(CLOSE_TIMEOUT) {
            session.released.wait_while_for(
                &mut state,
                |state| state.busy_count > 0,
                CLOSE_TIMEOUT,
            );
            state.idle_logins.clear();
        }
    }
}

#[derive(Debug)]
pub(crate) struct TokenSession {
    token: Token,
    state: Mutex<State>,
    released: Condvar,
}

#[derive(Debug, Default)]
struct State {
    idle_logins: Vec<Login>,
    /// The calls in progress, each of which has a session or opens one.
    busy_count: usize,
    /// The number of sessions beyond which the token has refused one.
    session_limit: Option<usize>,
    /// The PIN from the terminal, so that a new login needs no second prompt.
    typed_pin: Option<AuthPin>,
    /// Why the token has refused the PIN. Another attempt could lock the token.
    pin_refusal: Option<&'static str>,
}

/// A session in which the user is logged in.
#[derive(Debug)]
pub(crate) struct Login {
    pub session: Session,
    /// By `CKA_ID`. A handle need not be valid in a later session.
    private_keys: BTreeMap<Vec<u8>, ObjectHandle>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0} tokens have that label, expected 1")]
struct TokenCountError(usize);

/// Returns whether `error` is the module's, and not that of a PIN, a file or a missing key.
fn is_module_error(error: &anyhow::Error) -> bool {
    error.is::<TokenCountError>() || matches!(error.downcast_ref(), Some(Error::Pkcs11(..)))
}

impl TokenSession {
    pub fn get_shared(token: &Token) -> Arc<Self> {
        let create_session = || {
            Arc::new(Self {
                token: token.clone(),
                state: Mutex::default(),
                released: Condvar::new(),
            })
        };
        SESSIONS
            .lock()
            .entry(token.clone())
            .or_insert_with(create_session)
            .clone()
    }

    /// Runs `operation`. If a new session fails too, it resets the module and tries again: a module may keep a lost
    /// connection to its device, or an old list of slots, until it is finalized.
    pub fn run_operation<T>(&self, operation: impl Fn(&mut Login) -> Result<T>) -> Result<T> {
        let run_attempt = || {
            let reset_count = RESET_COUNT.read();
            (self.run_in_session(&operation), *reset_count)
        };
        match run_attempt() {
            (Err(error), reset_count)
                if is_module_error(&error) && self.reset_module(reset_count) =>
            {
                run_attempt().0
            }
            (result, _) => result,
        }
    }

    /// Finalizes the module, so that the next login initializes it. Returns whether there has been a reset since the
    /// failed attempt, which began after `known_count` resets.
    fn reset_module(&self, known_count: u64) -> bool {
        let Some(mut reset_count) = RESET_COUNT.try_write_for(CLOSE_TIMEOUT) else {
            return false;
        };
        let path = &self.token.module;
        if *reset_count == known_count && OWN_MODULES.lock().remove(path) {
            // A handle that outlived the reset could name a later session.
            for session in SESSIONS
                .lock()
                .values()
                .filter(|session| session.token.module == *path)
            {
                let mut state = session.state.lock();
                (state.idle_logins, state.session_limit) = (Vec::new(), None);
            }
            if Pkcs11::new(path).and_then(Pkcs11::finalize).is_err() {
                OWN_MODULES.lock().insert(path.clone());
            }
            *reset_count += 1;
        }
        *reset_count != known_count
    }

    /// Runs `operation`, and once more in a new session if it fails in an existing one. Tokens report a
    /// restart, a logout or an idle timeout with many different errors, or just hide their private keys.
    fn run_in_session<T>(&self, operation: impl Fn(&mut Login) -> Result<T>) -> Result<T> {
        let (mut state, mut may_reuse_session) = (self.state.lock(), true);
        loop {
            self.released.wait_while(&mut state, |state| {
                state.busy_count >= state.session_limit.unwrap_or(MAX_SESSION_COUNT)
            });
            if !may_reuse_session {
                // The other sessions are probably lost too, and their handles may be reused.
                state.idle_logins.clear();
            }
            let existing = state.idle_logins.pop();
            let is_new = existing.is_none();
            let mut login = match existing.map_or_else(|| self.log_in(&mut state), Ok) {
                Ok(login) => login,
                Err(_) if state.busy_count > 0 => {
                    state.session_limit = Some(state.busy_count);
                    continue;
                }
                Err(error) => {
                    // No release will wake the other callers.
                    self.released.notify_all();
                    return Err(
                        error.context(format!("cannot log in to token {:?}", self.token.label))
                    );
                }
            };
            state.busy_count += 1;
            let result = MutexGuard::unlocked(&mut state, || operation(&mut login));
            state.busy_count -= 1;
            self.released.notify_one();
            if is_new || result.is_ok() {
                state.idle_logins.push(login);
                return result;
            }
            (may_reuse_session, state.session_limit) = (false, None);
        }
    }

    fn log_in(&self, state: &mut State) -> Result<Login> {
        if let Some(refusal) = state.pin_refusal {
            bail!(refusal);
        }
        let session = self.open_session()?;
        let refusal = match session.login(UserType::User, Some(&self.read_pin(state)?)) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {
                return Ok(Login {
                    session,
                    private_keys: BTreeMap::new(),
                });
            }
            Err(Error::Pkcs11(
                RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                _,
            )) => "the PIN is incorrect",
            Err(Error::Pkcs11(RvError::PinLocked, _)) => "the PIN is locked",
            Err(error) => return Err(error.into()),
        };
        state.pin_refusal = Some(refusal);
        bail!(refusal)
    }

    fn open_session(&self) -> Result<Session> {
        let module = Pkcs11::new(&self.token.module)
            .with_context(|| format!("cannot load module {}", self.token.module.display()))?;
        match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            // An initialized module may run threads, so it stays loaded after its last session.
            Ok(()) => {
                std::mem::forget(module.clone());
                OWN_MODULES.lock().insert(self.token.module.clone());
            }
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(error.into()),
        }
        let mut slots = Vec::new();
        for slot in module.get_slots_with_initialized_token()? {
            if module.get_token_info(slot)?.label() == self.token.label {
                slots.push(slot);
            }
        }
        let [slot] = slots[..] else {
            bail!(TokenCountError(slots.len()));
        };
        Ok(module.open_rw_session(slot)?)
    }

    fn read_pin(&self, state: &mut State) -> Result<AuthPin> {
        let parse_pin = |text: String| AuthPin::from(text.trim_end_matches(['\r', '\n']));
        if let Some(path) = &self.token.pin_file {
            let pin = read_private_file(path).map(parse_pin);
            return pin.with_context(|| format!("cannot use pin_file {}", path.display()));
        }
        if let Some(pin) = &state.typed_pin {
            return Ok(pin.clone());
        }
        let text = rpassword::prompt_password(format!("PIN of token {:?}: ", self.token.label))
            .context("it has no pin_file, and the PIN cannot be read from a terminal")?;
        Ok(state.typed_pin.insert(parse_pin(text)).clone())
    }
}

impl Login {
    pub fn find_private_key(&mut self, id: &[u8]) -> Result<ObjectHandle> {
        if let Some(&handle) = self.private_keys.get(id) {
            return Ok(handle);
        }
        let handle = self.find_object(ObjectClass::PRIVATE_KEY, Attribute::Id(id.into()))?;
        self.private_keys.insert(id.into(), handle);
        Ok(handle)
    }

    pub fn find_object(&self, class: ObjectClass, selector: Attribute) -> Result<ObjectHandle> {
        let template = [
            Attribute::Class(class),
            Attribute::KeyType(KeyType::EC_EDWARDS),
            selector,
        ];
        match self.session.find_objects(&template)?[..] {
            [handle] => Ok(handle),
            ref handles => bail!("{} Ed25519 keys match, expected 1", handles.len()),
        }
    }
}
