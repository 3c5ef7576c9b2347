//! How a configured address of a validator follows the changes that move it.

use crate::{Genesis, Validator, ValidatorIndex};

impl Genesis {
    /// Returns the present address of `member` if `configured` is one that it has had. Any other, such
    /// as that of a private link, is returned unchanged.
    pub fn resolve_address<'a>(
        &'a self,
        member: ValidatorIndex,
        configured: &'a str,
        select_address: impl Fn(&Validator) -> &String,
    ) -> &'a str {
        let mut entries =
            (self.iter_epochs()).filter_map(|epoch| epoch.validators.get(usize::from(member)));
        match entries.any(|entry| select_address(entry) == configured) {
            true => select_address(&self.validators[member]),
            false => configured,
        }
    }
}
