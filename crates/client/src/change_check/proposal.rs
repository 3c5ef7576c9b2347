//! The checks of a change that need no running validator.

use vatrena_types::{Change, Genesis, ParameterName};

use super::{ChangeRefusal, Result, ensure};

/// A change that is valid in the epoch of `current`.
#[derive(Debug, Clone)]
pub struct Proposal {
    pub change: Change,
    pub current: Genesis,
    /// The result of [`Genesis::preview_change`].
    pub next: Genesis,
}

impl Proposal {
    pub fn new(change: Change, current: Genesis) -> Result<Self> {
        let next = current.preview_change(&change);
        let next = next.map_err(|error| ChangeRefusal(error.to_string()))?;
        // A network that cannot meet one of these finalizes nothing until every operator intervenes.
        for name in [ParameterName::DeltaMs, ParameterName::MaxClockSkewMs] {
            let [value, next_value] = [&current, &next]
                .map(|genesis| *name.select_field(&mut genesis.parameters.clone()));
            ensure!(
                2 * next_value >= value,
                "the change lowers {name} from {value} to {next_value}, expected at least {}: a value \
                 that the validators cannot meet stops the network, so halve it at \
                 most, and check `vatrena status` before the next step",
                value.div_ceil(2)
            );
        }
        Ok(Self {
            change,
            current,
            next,
        })
    }

    /// Fails if the change lets the faults that its committee tolerates continue an ended epoch. The
    /// ledger accepts such a change, since stored logs have them.
    pub fn check_exposure(&self) -> Result<()> {
        let Self { current, next, .. } = self;
        let known_epochs =
            Vec::from_iter(current.iter_exposed_epochs(current).map(Genesis::get_epoch));
        let descriptions: Vec<_> = current
            .iter_exposed_epochs(next)
            .filter(|exposed| !known_epochs.contains(&exposed.get_epoch()))
            .map(|exposed| describe_exposure(exposed, next))
            .collect();
        ensure!(
            descriptions.is_empty(),
            "after the change, {}; do that in this change or before it",
            descriptions.join("; and ")
        );
        Ok(())
    }

    /// Fails if no member should approve the change, although the ledger would accept it.
    pub fn check_safety(&self) -> Result<()> {
        ensure!(
            self.change.protects_names() || self.change.iter_new_accounts().next().is_none(),
            "the proposal adds a member or a currency without the action protect_names, so another \
             member could receive the payments to its settlement accounts; propose it again with this version"
        );
        self.check_exposure()
    }
}

/// `exposed` is one of the [exposed epochs](Genesis::iter_exposed_epochs) of `later`.
pub fn describe_exposure(exposed: &Genesis, later: &Genesis) -> String {
    let quorum = exposed.iter_active_members().count() / 2 + 1;
    let voters = exposed.iter_retained_voters(later);
    let names = Vec::from_iter(voters.map(|validator| validator.name.as_str()));
    format!(
        "epoch {} is exposed: its quorum is {quorum}, and the {} faulty validators that epoch {} \
         tolerates can continue it; replace (--validator-key) and destroy the voting keys of {} of {}",
        exposed.get_epoch(),
        (later.iter_active_members().count() - 1) / 2,
        later.get_epoch(),
        names.len() + 1 - quorum,
        names.join(", ")
    )
}
