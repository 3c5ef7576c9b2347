//! Reads XML one element at a time, and flattens small subtrees into their leaves.

use anyhow::{Context, Result, anyhow, bail, ensure};
use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

use crate::problems::{LineCounter, ReasonCode, Refusals, quote_cell};

const MAX_DEPTH: usize = 64;
const MAX_TAG_BYTES: usize = 8_192;
const MAX_NAMESPACE_BYTES: usize = 256;
/// Bounds the paths and texts of one subtree. A transaction of the ledger is smaller.
const MAX_SUBTREE_BYTES: usize = 1 << 20;

/// Character data in an element that has only children.
#[derive(Debug, thiserror::Error)]
#[error("unexpected text {0}")]
pub struct UnexpectedText(String);

/// A start tag.
pub struct Element {
    pub line: u64,
    /// Empty if the element is in no namespace.
    pub namespace: String,
    pub name: String,
    currency: Option<String>,
}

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

pub struct XmlReader<'a> {
    reader: NsReader<&'a [u8]>,
    line_counter: LineCounter<'a>,
    depth: usize,
}

impl<'a> XmlReader<'a> {
    pub fn new(text: &'a str) -> Self {
        let mut reader = NsReader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        Self {
            reader,
            line_counter: LineCounter::new(text),
            depth: 0,
        }
    }

    pub fn get_line(&mut self) -> u64 {
        (self.line_counter).get_line(self.reader.buffer_position() as usize)
    }

    /// Returns the next child of the open element, or `None` at that element's end.
    pub fn read_child(&mut self) -> Result<Option<Element>> {
        let mut text = String::new();
        let child = self.read_content(&mut text)?;
        check_is_blank(&text)?;
        Ok(child)
    }

    /// Reads the open element `root` to its end.
    pub fn read_leaves(&mut self, root: &Element) -> Result<Leaves> {
        let (mut leaves, mut size_bytes) = (Vec::new(), 0);
        while let Some(child) = self.read_child()? {
            self.collect_leaves(root, child, "", &mut leaves, &mut size_bytes)?;
        }
        Ok(Leaves(leaves))
    }

    fn collect_leaves(
        &mut self,
        root: &Element,
        element: Element,
        parent_path: &str,
        leaves: &mut Vec<Leaf>,
        size_bytes: &mut usize,
    ) -> Result<()> {
        let separator = if parent_path.is_empty() { "" } else { "/" };
        let path = if element.namespace == root.namespace {
            [parent_path, separator, &element.name].concat()
        } else {
            format!(
                "{parent_path}{separator}{{{}}}{}",
                element.namespace, element.name
            )
        };
        let (mut text, mut has_children) = (String::new(), false);
        *size_bytes += path.len();
        while *size_bytes <= MAX_SUBTREE_BYTES
            && let Some(child) = self.read_content(&mut text)?
        {
            has_children = true;
            self.collect_leaves(root, child, &path, leaves, size_bytes)?;
        }
        *size_bytes += text.trim().len();
        ensure!(
            *size_bytes <= MAX_SUBTREE_BYTES,
            "{} has more than {MAX_SUBTREE_BYTES} bytes",
            root.name
        );
        if has_children {
            return check_is_blank(&text);
        }
        leaves.push(Leaf {
            path,
            text: text.trim().to_owned(),
            currency: element.currency,
        });
        Ok(())
    }

    /// Appends character data to `text` until a child starts, or until the open element ends.
    pub fn read_content(&mut self, text: &mut String) -> Result<Option<Element>> {
        loop {
            let line = self.get_line();
            let event = self.reader.read_event();
            match event.map_err(|error| anyhow!("malformed XML: {error}"))? {
                Event::Start(start) => return self.open_element(&start, line).map(Some),
                Event::End(_) => {
                    self.depth -= 1;
                    return Ok(None);
                }
                Event::Eof if self.depth == 0 => return Ok(None),
                Event::Eof => bail!("the file is truncated: it ends inside an element"),
                Event::Text(content) => append_text(text, &content)?,
                Event::CData(content) => append_text(text, &content)?,
                Event::GeneralRef(reference) => {
                    match reference.resolve_char_ref()? {
                        Some(character) => text.push(character),
                        None => text.push_str(resolve_predefined_entity(&reference).with_context(
                            || format!("unknown XML entity {}", quote_cell(&reference)),
                        )?),
                    }
                }
                Event::DocType(_) => bail!("a DOCTYPE is not allowed in an ISO 20022 message"),
                Event::Empty(_) | Event::Comment(_) | Event::Decl(_) | Event::PI(_) => {}
            }
        }
    }

    fn open_element(&mut self, start: &BytesStart, line: u64) -> Result<Element> {
        self.depth += 1;
        ensure!(
            self.depth <= MAX_DEPTH,
            "elements are nested more than {MAX_DEPTH} deep"
        );
        let (namespace, name) = self.reader.resolver().resolve_element(start.name());
        let namespace = match namespace {
            ResolveResult::Unbound => "",
            ResolveResult::Bound(namespace) => namespace.into_inner(),
            ResolveResult::Unknown(prefix) => {
                bail!(
                    "malformed XML: namespace prefix {} is not declared",
                    quote_cell(&prefix)
                )
            }
        };
        ensure!(
            start.len() <= MAX_TAG_BYTES && namespace.len() <= MAX_NAMESPACE_BYTES,
            "a tag has more than {MAX_TAG_BYTES} bytes, or its namespace more than {MAX_NAMESPACE_BYTES}"
        );
        let mut currency = None;
        for attribute in start.attributes() {
            let attribute = attribute.map_err(|error| anyhow!("malformed XML: {error}"))?;
            if attribute.key.into_inner() == "Ccy" {
                currency = Some(
                    attribute
                        .normalized_value(XmlVersion::Explicit1_0)?
                        .into_owned(),
                );
            }
        }
        Ok(Element {
            line,
            namespace: namespace.to_owned(),
            name: name.into_inner().to_owned(),
            currency,
        })
    }
}

fn append_text(text: &mut String, content: &str) -> Result<()> {
    ensure!(
        text.len() + content.len() <= MAX_SUBTREE_BYTES,
        "an element has more than {MAX_SUBTREE_BYTES} bytes of text"
    );
    text.push_str(content);
    Ok(())
}

pub fn check_is_blank(text: &str) -> Result<()> {
    let text = text.trim();
    ensure!(text.is_empty(), UnexpectedText(quote_cell(text)));
    Ok(())
}

impl Leaf {
    /// Returns whether the leaf is the element at `path`, or is below it.
    pub fn is_within(&self, path: &str) -> bool {
        (self.path.strip_prefix(path)).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }
}

impl Leaves {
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
