//! A command's connection to the network: configuration, keys, client and persistent state.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::{runtime::Handle, task::block_in_place};
use vatrena_client::{
    Client, ClientGroup, ClientOptions, EncryptionError, Payload, ReadError, Scope, SubmitError,
};
use vatrena_keys::KeyDirectory;
use vatrena_keys::SigningKey;
use vatrena_payment_file::is_equivalent_text;
use vatrena_payments::legacy;
use vatrena_sender::{SendError, Sender};
use vatrena_types::{
    Account, AccountId, AccountProof, Approval, Claim, Currency, CurrencyCode, Day, Digest,
    Operation, Outcome, PaymentDetails, Role, RoutingId, SettlementReceipt, Transaction,
    TransactionBody, ValidatorIndex,
};

use crate::client_config::{
    CLIENT_CONFIG_NAME, ClientConfig, IdFieldName, MAX_TIMEOUT_S, SettlementMode,
};
use crate::client_state::{SequenceStep, StateFile};
use crate::known_changes::{CurrentGenesis, read_current_genesis};
use crate::output::{UsageError, format_timestamp};

#[derive(Clone, clap::Args)]
pub struct ConnectionArguments {
    /// The client configuration
    #[arg(long, value_name = "FILE", env = "VATRENA_CONFIG", default_value = CLIENT_CONFIG_NAME)]
    pub config: PathBuf,
    /// The time limit of each read and each transaction [default: timeout_s of the configuration]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=MAX_TIMEOUT_S))]
    pub timeout: Option<u64>,
}

#[derive(clap::Args, Default)]
pub struct BusinessDateArguments {
    /// The day to which payments with ids belong, unless the file dates them. A rerun must keep it.
    /// Required on a network that forgets ids
    #[arg(long, value_name = "YYYY-MM-DD")]
    pub business_date: Option<Day>,
    /// State that no version before 0.6.0 has made any of these payments, where the ledger cannot show it
    #[arg(long)]
    pub unpaid_before_upgrade: bool,
}

/// What a transaction asks for. Two transactions with equal instructions and equal sequences are
/// repetitions of each other, although their expiry times, and hence their ids, differ.
#[derive(Debug, Clone, Copy)]
pub struct Instruction<'a> {
    pub payer: AccountId,
    pub operation: Operation,
    pub details: Option<&'a PaymentDetails>,
    pub remittance: &'a [u8],
}

impl<'a> Instruction<'a> {
    /// Returns the payload of a transaction between two members, and the other member's account.
    pub fn get_payload(&self) -> Option<(Payload<'a>, AccountId)> {
        let other_account = match self.operation {
            Operation::Pay { payee, .. }
            | Operation::Reserve { payee, .. }
            | Operation::Return { payee, .. }
            | Operation::Recall { payee, .. } => payee,
            Operation::RefuseRecall { payer, .. } => payer,
            _ => return None,
        };
        let payload = Payload {
            details: self.details?,
            remittance: self.remittance,
            document: "",
        };
        Some((payload, other_account))
    }

    /// Returns the details and the remittance to sign, given the result of [`Session::encrypt_instruction`].
    pub fn select_signed_fields(
        &self,
        encrypted_details: Option<&'a PaymentDetails>,
    ) -> (Option<&'a PaymentDetails>, &'a [u8]) {
        match encrypted_details {
            Some(details) => (Some(details), &[]),
            None => (self.details, self.remittance),
        }
    }

    fn has_same_operation(&self, transaction: &Transaction) -> bool {
        let body = transaction.get_body();
        (body.payer, body.operation) == (self.payer, self.operation)
    }

    /// Returns whether this is a payment with the remittance of `transaction`. Either may come from a file,
    /// which normalizes its texts.
    fn has_same_remittance(&self, transaction: &Transaction) -> bool {
        matches!(self.operation, Operation::Pay { .. })
            && is_equivalent_text(self.remittance, transaction.get_remittance())
    }

    /// Returns whether `transaction` asks for the same. A detail that this instruction omits is not compared.
    /// An agent only checks the accounts, and its id may change between two attempts.
    fn matches_transaction(&self, transaction: &Transaction) -> bool {
        let no_details = PaymentDetails::default();
        let own = self.details.unwrap_or(&no_details);
        let other = transaction.get_details().unwrap_or(&no_details);
        let texts = [
            (&own.end_to_end_id, &other.end_to_end_id),
            (&own.debtor_name, &other.debtor_name),
            (&own.creditor_name, &other.creditor_name),
        ];
        let [own_text, other_text] = [self.remittance, transaction.get_remittance()]
            .map(|remittance| Approval::strip_remittance(self.operation, remittance));
        self.has_same_operation(transaction)
            && !transaction.has_unreadable_payload()
            && (own_text == other_text || self.has_same_remittance(transaction))
            && (texts.iter()).all(|(own, other)| own.is_empty() || own == other)
            && (own.attributes.is_empty() || own.attributes == other.attributes)
    }

    /// Returns what the `receipt` of another transaction with the instruction's sequence means for it.
    pub fn classify_receipt(&self, receipt: SettlementReceipt) -> Resolution {
        match self.matches_transaction(&receipt.transaction) {
            true => Resolution::Repeated(receipt),
            false => Resolution::SequenceUsed(receipt),
        }
    }

    /// Returns whether `receipt`, which has the instruction's sequence, may be that of this payment with other
    /// details.
    pub fn may_repeat_sequence(&self, receipt: &SettlementReceipt) -> bool {
        matches!(self.operation, Operation::Pay { .. })
            && receipt.proof.outcome == Outcome::Settled
            && self.has_same_operation(&receipt.transaction)
    }

    pub fn create_body(
        &self,
        chain_id: Digest,
        key: &SigningKey,
        sequence: u64,
    ) -> TransactionBody {
        TransactionBody {
            chain_id,
            key: key.get_public_key(),
            payer: self.payer,
            sequence,
            expires_at_ms: 0,
            operation: self.operation,
        }
    }
}

/// When a transaction expires, and whether that ends its instruction.
#[derive(Clone, Copy)]
pub struct Validity {
    pub expires_at_ms: u64,
    /// Whether that time is the user's deadline. The wait then lasts until the outcome is final, and an
    /// unused claim is cancelled.
    pub is_deadline: bool,
}

/// How a submission ended.
pub enum Resolution {
    /// The submitted transaction consumed its sequence.
    Executed(SettlementReceipt),
    /// An earlier transaction with the same instruction consumed the sequence.
    Repeated(SettlementReceipt),
    /// A transaction with a different instruction consumed the sequence.
    SequenceUsed(SettlementReceipt),
    /// A copy of the client's state generated the sequence too, and consumed it with a transaction of its own.
    GeneratedTwice(SettlementReceipt),
    /// No attempt has had an effect or ever will, as proven by the receipt of a cancellation
    /// (`expired`), or by `sequence_retired`.
    Expired(Outcome),
    /// No validator has received this attempt.
    NotSent(String),
    /// The transaction may have taken effect, or still may.
    Unknown(String),
}

pub struct Session {
    pub genesis: CurrentGenesis,
    pub chain_id: Digest,
    /// The zone of due dates, statement periods and value dates.
    pub time_zone: jiff::tz::TimeZone,
    pub is_time_zone_configured: bool,
    pub keys: KeyDirectory,
    pub state_file: StateFile,
    pub id_fields: Option<Vec<IdFieldName>>,
    pub settle_between: Option<SettlementMode>,
    client: Client,
    stored_high_water_mark: u64,
    timeout: Duration,
    is_read_only: bool,
    has_submitted: AtomicBool,
    sender: Sender,
}

impl Session {
    pub fn open_config(arguments: &ConnectionArguments) -> Result<Self> {
        let config = ClientConfig::read_file(&arguments.config)?;
        let genesis = read_current_genesis(&arguments.config, &config)?;
        let timeout = Duration::from_secs(arguments.timeout.unwrap_or(config.timeout_s));
        let followers = config.followers.iter();
        let followers: Vec<_> = followers
            .map(|node| (node.key, node.api_address.as_str()))
            .collect();
        let is_read_only = !followers.is_empty();
        let group = if is_read_only {
            ClientGroup::with_nodes(&genesis, &followers)
        } else {
            ClientGroup::new(&genesis)
        };
        let group = config.attach_credential(group, &genesis)?;
        let mut options = ClientOptions {
            timeout,
            ..ClientOptions::default()
        };
        let state_prefix = config.get_state_prefix(&arguments.config);
        let current_genesis = CurrentGenesis::new(group.clone(), &state_prefix, timeout);
        if let Some(name) = config.preferred_validator {
            let client = group.create_client(options);
            // This connects only if the name is not among the known members.
            let member = block_in_place(|| Handle::current().block_on(find_member(&client, name)));
            let member = member.with_context(|| {
                format!(
                    "preferred_validator {name} is not in {}",
                    config.genesis.display()
                )
            })?;
            options.preferred_validator = Some(member.into());
        }
        let client = group.create_client(options);
        let chain_id = genesis.compute_chain_id();
        let state_file = StateFile::new(&state_prefix, genesis.compute_history_id(), timeout);
        let time_zone = config.load_time_zone()?;
        Ok(Self {
            stored_high_water_mark: state_file.read_high_water_mark()?,
            time_zone: time_zone.clone(),
            is_time_zone_configured: config.time_zone.is_some(),
            keys: KeyDirectory(config.key_directory),
            genesis: current_genesis,
            chain_id,
            state_file,
            id_fields: config.id_fields,
            settle_between: config.settle_between,
            sender: Sender::new(client.clone()).with_time_zone(time_zone),
            client,
            timeout,
            is_read_only,
            has_submitted: AtomicBool::new(false),
        })
    }

    /// Returns whether [`Self::submit_with_deadline`] may have sent a transaction.
    pub fn has_submitted(&self) -> bool {
        self.has_submitted.load(Ordering::Relaxed)
    }

    /// Returns the client, which from now on refuses any state older than an earlier command saw.
    pub fn get_reader(&self) -> &Client {
        self.client
            .raise_high_water_mark(self.stored_high_water_mark);
        &self.client
    }

    /// Like [`Self::get_reader`], for payments with ids and for files.
    pub fn get_sender(&self) -> &Sender {
        self.get_reader();
        &self.sender
    }

    /// Verifies a current block, so that `genesis` has the members and currencies of its epoch.
    pub async fn follow_changes(&self) -> Result<(), ReadError> {
        self.client.get_head_height().await.map(drop)
    }

    /// Returns the index of the member `name`, which a change may have added.
    pub async fn find_member(&self, name: AccountId) -> Result<ValidatorIndex> {
        find_member(&self.client, name).await
    }

    /// Persists the greatest verified height and epoch. Call it before showing the user what was verified.
    pub fn save_high_water_mark(&self) {
        self.genesis.store_changes();
        let height = self.client.get_high_water_mark();
        self.state_file.raise_high_water_mark(height);
    }

    /// Returns `requested`, or else the first member whose administrative key the client holds.
    pub fn select_member(&self, requested: Option<AccountId>) -> Result<AccountId> {
        let member = requested.or_else(|| self.keys.find_member(&self.genesis));
        let member = member
            .with_context(|| format!("{} has no key of a member bank", self.keys.0.display()))?;
        let mut validators = self.genesis.validators.iter();
        ensure!(
            validators.any(|entry| entry.name == member),
            "{member} is not a member bank"
        );
        Ok(member)
    }

    /// See [`legacy::find_settling_agent`]. It reads the directory only if that can matter.
    pub async fn find_settling_agent(&self, payee: AccountId) -> Result<Option<RoutingId>> {
        if !legacy::is_first_release_network(&self.genesis)
            || self.genesis.find_settling_member(payee).is_none()
        {
            return Ok(None);
        }
        let directory = self.get_reader().get_directory().await?;
        Ok(directory
            .and_then(|directory| legacy::find_settling_agent(&self.genesis, &directory, payee)))
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Fails if the business date `date` is not yet due, unless `claim` is used, so that its transaction can only
    /// get the first outcome.
    pub async fn check_is_due(&self, date: Option<Day>, claim: Option<Claim>) -> Result<()> {
        let Some(deferral) = self.get_sender().find_deferral(date).await? else {
            return Ok(());
        };
        if let Some(claim) = claim {
            match self.get_reader().get_settlement_by_claim(claim).await {
                Ok(Some(_)) => return Ok(()),
                Err(error) if !error.is_outside_scope() => return Err(error.into()),
                _ => {}
            }
        }
        Err(SendError::Deferred(deferral).into())
    }

    /// Fails if the client is connected to followers.
    pub fn check_can_submit(&self) -> Result<()> {
        ensure!(
            !self.is_read_only,
            "the configuration lists followers, which accept no transactions"
        );
        Ok(())
    }

    /// Returns the verified state of an account that must exist.
    pub async fn read_account(&self, name: AccountId) -> Result<AccountProof> {
        let proof = self.get_reader().get_account(name).await?;
        proof.with_context(|| format!("account {name} does not exist"))
    }

    /// Returns an account, possibly as it was before the last command, and its signing key.
    ///
    /// A state that includes the last command may take a second to be certified. An older one has
    /// the same currency, and normally the same key, so it is tried first.
    pub async fn load_signer(&self, name: AccountId) -> Result<(Account, SigningKey)> {
        self.load_payer(name, None).await
    }

    /// Like [`Self::load_signer`]. An account that the credential cannot read is taken to hold `currency`.
    pub async fn load_payer(
        &self,
        name: AccountId,
        currency: Option<CurrencyCode>,
    ) -> Result<(Account, SigningKey)> {
        self.check_can_submit()?;
        self.keys.check_key_exists(name)?;
        let grant = self.client.get_group().get_grant();
        if let Some(grant) = grant.filter(|grant| !grant.has_scope(Scope::ReadOwn))
            && let Some(signer) = self.assume_signer(name, grant, currency).await?
        {
            return Ok(signer);
        }
        let proof = match (self.client.get_recent_account(name).await, grant) {
            (Err(error), Some(grant)) if error.is_outside_scope() => {
                let signer = self.assume_signer(name, grant, currency).await?;
                return signer.ok_or(error.into());
            }
            (result, _) => result?,
        };
        if let Some(AccountProof { account, .. }) = proof
            && let Ok(key) = self.keys.load_key(name, account.key)
        {
            return Ok((account, key));
        }
        let account = self.read_account(name).await?.account;
        let key = self.keys.load_key(name, account.key)?;
        Ok((account, key))
    }

    /// Returns the currency of an account that holds funds.
    pub fn get_currency(&self, account: &Account) -> Result<&Currency> {
        let (Role::Customer { currency, .. } | Role::Issuer { currency }) = account.role else {
            bail!(
                "{} is a member bank's administrative account and holds no funds",
                account.id
            );
        };
        let definition = self.genesis.find_currency(currency);
        definition.with_context(|| format!("the genesis file has no currency {currency}"))
    }

    /// Returns the Unix time at which a transaction without a deadline expires.
    pub fn compute_default_expiry_ms(&self) -> u64 {
        self.sender.compute_default_expiry_ms()
    }

    /// Returns the details that replace those of `instruction` and its remittance, if it must be encrypted.
    pub async fn encrypt_instruction(
        &self,
        instruction: Instruction<'_>,
    ) -> Result<Option<PaymentDetails>, EncryptionError> {
        let Some((payload, other_account)) = instruction.get_payload() else {
            return Ok(None);
        };
        self.get_reader()
            .encrypt_payload(instruction.payer, (other_account, None), payload)
            .await
    }

    /// Attaches the payload of `instruction` to `transaction` if that has it; see [`vatrena_client::Keyring::recognize_transaction`].
    pub fn recognize_payload(&self, instruction: Instruction<'_>, transaction: &Transaction) {
        if let Some((payload, _)) = instruction.get_payload() {
            self.client
                .get_group()
                .get_keyring()
                .recognize_transaction(transaction, payload);
        }
    }

    /// Signs and submits `instruction` under `sequence`, and waits for its verified outcome. A random `nonce` tells
    /// this attempt from an earlier one with the same deadline.
    pub async fn submit_with_deadline(
        &self,
        instruction: Instruction<'_>,
        SequenceStep {
            sequence,
            skipped_count,
        }: SequenceStep,
        nonce: [u8; 16],
        key: &SigningKey,
        validity: Validity,
    ) -> Result<Resolution> {
        let body = TransactionBody {
            expires_at_ms: validity.expires_at_ms,
            ..instruction.create_body(self.chain_id, key, sequence)
        };
        let encrypted_details = match self.encrypt_instruction(instruction).await {
            Err(error @ EncryptionError::Read(_)) => {
                return Ok(Resolution::NotSent(error.to_string()));
            }
            result => result?,
        };
        let (details, remittance) = instruction.select_signed_fields(encrypted_details.as_ref());
        let transaction = match skipped_count {
            0 => Transaction::sign_with_nonce(body, details, nonce, remittance, key)?,
            _ => Transaction::sign_with_skipped_sequences(
                body,
                details,
                skipped_count,
                nonce,
                remittance,
                key,
            )?,
        };
        self.has_submitted.store(true, Ordering::Relaxed);
        let mut submission = self.client.submit(transaction);
        let mut result = submission.wait_for_settlement().await.cloned();
        // A retired sequence is final, so its transaction need not wait for the deadline.
        if self.prove_retirement(&submission, &result).await {
            return Ok(Resolution::Expired(Outcome::SequenceRetired));
        }
        if validity.is_deadline && result.is_err() && !has_expired(&result) {
            result = submission.wait_for_final_outcome().await.cloned();
        }
        let is_cancelling = validity.is_deadline && has_expired(&result);
        if is_cancelling {
            let expires_at_ms = self.compute_default_expiry_ms();
            let cancellation = (submission.get_transaction()).sign_cancellation(
                expires_at_ms,
                rand::random(),
                key,
            )?;
            submission = self.client.submit(cancellation);
            result = submission.wait_for_settlement().await.cloned();
        }
        if validity.is_deadline && self.prove_retirement(&submission, &result).await {
            return Ok(Resolution::Expired(Outcome::SequenceRetired));
        }
        if let Ok(settled) = &result {
            self.recognize_payload(instruction, settled.get_transaction());
        }
        let describe_error = |error: SubmitError| match is_cancelling {
            true => format!(
                "the deadline has passed, but another attempt may be valid, and its cancellation is not confirmed: {error}"
            ),
            false => error.to_string(),
        };
        Ok(match result {
            Ok(settled) if settled.get_transaction().is_cancellation() => {
                Resolution::Expired(Outcome::Expired)
            }
            Ok(settled) if settled.is_other_transaction => {
                instruction.classify_receipt(settled.receipt)
            }
            Ok(settled) => Resolution::Executed(settled.receipt),
            Err(SubmitError::Invalid(error)) if !is_cancelling => return Err(error.into()),
            Err(error @ SubmitError::NoEffect { is_expired, .. }) => {
                if validity.is_deadline && !is_cancelling && submission.has_wrong_key() {
                    bail!(
                        "{} is not the current key of {}, so this attempt had no effect; only that key or the scope read-own shows the outcome of an earlier one",
                        key.get_public_key(),
                        instruction.payer
                    );
                } else if is_expired {
                    Resolution::Unknown(format!(
                        "this attempt expired at {}, but another may be valid; the log is at {}, so check this machine's clock",
                        format_timestamp(submission.get_transaction().get_body().expires_at_ms),
                        format_timestamp(submission.get_absence_timestamp_ms())
                    ))
                } else {
                    Resolution::Unknown(describe_error(error))
                }
            }
            Err(error @ SubmitError::NotSent { .. }) if !is_cancelling => {
                Resolution::NotSent(error.to_string())
            }
            Err(error) => Resolution::Unknown(describe_error(error)),
        })
    }
}

fn has_expired<T>(result: &Result<T, SubmitError>) -> bool {
    matches!(result, Err(SubmitError::NoEffect { is_expired, .. }) if *is_expired)
}

async fn find_member(client: &Client, name: AccountId) -> Result<ValidatorIndex> {
    let find_known = || {
        let genesis = client.get_group().get_genesis();
        (genesis.find_member(&name)).or_else(|| genesis.find_member(&genesis.resolve_name(name)))
    };
    if find_known().is_none() {
        client.get_head_height().await?;
    }
    find_known().with_context(|| format!("{name} is not a member bank"))
}

/// Parses a command-line amount of `currency`.
pub fn parse_amount_argument(text: &str, currency: &Currency) -> Result<u64, UsageError> {
    vatrena_types::parse_amount(text, currency.decimals)
        .map_err(|error| UsageError(error.to_string()))
}

/// Checks the syntax of a command-line amount, whose currency is not known yet.
pub fn check_amount_syntax(text: &str) -> Result<String, vatrena_types::AmountError> {
    match vatrena_types::parse_amount(text, 0) {
        Ok(_) | Err(vatrena_types::AmountError::TooManyDecimals { .. }) => Ok(text.to_owned()),
        Err(error) => Err(error),
    }
}
