//! Flattens a small subtree into its leaves.

use super::Element;
use crate::problems::{ReasonCode, Refusals, quote_cell};

/// An element without children.
#[derive(Debug)]
pub struct Leaf {
    /// The slash-separated names below the root of the subtree. A name from another namespace than
    /// the root's is `{namespace}name`.
    pub path: String,
    pub text: String,
    /// The `Ccy` attribute, which is the only attribute in ISO 20022.
    pub currency: Option<String>,
}

/// The leaves of a subtree in document order. A reader takes those that it understands.
pub struct Leaves(pub Vec<Leaf>);

impl Leaf {
    /// Returns whether the leaf is the element at `path`, or is below it.
    pub fn is_within(&self, path: &str) -> bool {
        (self.path.strip_prefix(path)).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }
}

impl Leaves {
    pub fn from_tree(root: &Element) -> Self {
        let mut leaves = Self(Vec::new());
        leaves.add_children(root, None, &mut String::new());
        leaves
    }

    /// `namespace` is that of `parent`, unless it is the root's.
    fn add_children(&mut self, parent: &Element, namespace: Option<&str>, path: &mut String) {
        let parent_length = path.len();
        for child in &parent.children {
            let namespace = child.namespace.as_deref().or(namespace);
            if parent_length > 0 {
                path.push('/');
            }
            if let Some(namespace) = namespace {
                path.extend(["{", namespace, "}"]);
            }
            path.push_str(&child.name);
            if child.children.is_empty() {
                self.0.push(Leaf {
                    path: path.clone(),
                    text: child.text.trim().to_owned(),
                    currency: child.get_currency().map(str::to_owned),
                });
            }
            self.add_children(child, namespace, path);
            path.truncate(parent_length);
        }
    }

    /// Takes the leaf whose path is `parent` followed by one of `suffixes`. A second one is refused.
    pub fn take_leaf(
        &mut self,
        parent: &str,
        suffixes: &[&str],
        refusals: &mut Refusals,
    ) -> Option<Leaf> {
        let is_match = |leaf: &mut Leaf| {
            (leaf.path.strip_prefix(parent)).is_some_and(|suffix| suffixes.contains(&suffix))
        };
        let (count, leaf) = (self.0.extract_if(.., is_match))
            .fold((0, None), |(count, _), leaf| (count + 1, Some(leaf)));
        let leaf = leaf?;
        if count > 1 {
            let message = format_args!("{} is given more than once", leaf.path);
            refusals.add_refusal(ReasonCode::InvalidFormat, message);
        }
        Some(leaf)
    }

    /// Returns whether the leaves that [`Self::take_leaf`] matches have different values.
    pub fn has_conflicting_leaves(&self, parent: &str, suffixes: &[&str]) -> bool {
        let leaves = self.0.iter().filter(|leaf| {
            (leaf.path.strip_prefix(parent)).is_some_and(|suffix| suffixes.contains(&suffix))
        });
        let mut values = leaves.map(|leaf| (&leaf.text, &leaf.currency));
        (values.next()).is_some_and(|first| values.any(|value| value != first))
    }

    /// Takes the text at `path`, unless it is empty.
    pub fn take_text(&mut self, path: &str, refusals: &mut Refusals) -> Option<String> {
        let leaf = self.take_leaf(path, &[""], refusals)?;
        Some(leaf.text).filter(|text| !text.is_empty())
    }

    /// Takes every leaf that is within one of `paths`.
    pub fn take_subtrees(&mut self, paths: &[&str]) -> Vec<Leaf> {
        let is_match = |leaf: &mut Leaf| paths.iter().any(|path| leaf.is_within(path));
        self.0.extract_if(.., is_match).collect()
    }

    /// Refuses the first leaf that no reader has taken.
    pub fn refuse_remainder(self, parent: &str, refusals: &mut Refusals) {
        if let Some(leaf) = self.0.first() {
            let path = quote_cell(&format!("{parent}/{}", leaf.path));
            refusals.add_refusal(
                ReasonCode::Narrative,
                format_args!("element {path} is not supported"),
            );
        }
    }
}
