//! Reads XML one element at a time, or a bounded subtree at once.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

use super::element::{Attribute, Element};
use crate::problems::{LineCounter, quote_cell};

const MAX_DEPTH: usize = 64;
const MAX_TAG_BYTES: usize = 8_192;
const MAX_NAMESPACE_BYTES: usize = 256;
/// Bounds the paths and texts of one subtree. A transaction of the ledger is smaller.
const MAX_SUBTREE_BYTES: usize = 1 << 20;
/// What an element or an attribute counts besides its path and its text.
const NODE_OVERHEAD_BYTES: usize = 32;
/// Its attributes are hints for a validator, and no content.
const SCHEMA_INSTANCE_NAMESPACE: &str = "http://www.w3.org/2001/XMLSchema-instance";

/// Character data in an element that has only children.
#[derive(Debug, thiserror::Error)]
#[error("unexpected text {0}")]
pub struct UnexpectedText(String);

/// A start tag.
pub struct Tag {
    pub line: u64,
    /// Empty if the element is in no namespace.
    pub namespace: Arc<str>,
    pub name: String,
    attributes: Vec<Attribute>,
}

pub struct XmlReader<'a> {
    reader: NsReader<&'a [u8]>,
    line_counter: LineCounter<'a>,
    depth: usize,
    /// That of the last tag, which the next one usually shares.
    namespace: Arc<str>,
}

impl<'a> XmlReader<'a> {
    pub fn new(text: &'a str) -> Self {
        let mut reader = NsReader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        Self {
            reader,
            line_counter: LineCounter::new(text),
            depth: 0,
            namespace: Arc::default(),
        }
    }

    pub fn get_line(&mut self) -> u64 {
        (self.line_counter).get_line(self.reader.buffer_position() as usize)
    }

    /// Returns the next child of the open element, or `None` at that element's end.
    pub fn read_child(&mut self) -> Result<Option<Tag>> {
        let mut text = String::new();
        let child = self.read_content(&mut text)?;
        check_is_blank(&text)?;
        Ok(child)
    }

    /// Reads the open element `tag` to its end.
    pub fn read_tree(&mut self, tag: &Tag) -> Result<Element> {
        self.read_bounded_tree(tag, MAX_SUBTREE_BYTES)
    }

    /// Like [`Self::read_tree`], with a limit of `max_bytes` on the paths and the texts.
    pub fn read_bounded_tree(&mut self, tag: &Tag, max_bytes: usize) -> Result<Element> {
        let mut budget = Budget {
            root: tag,
            max_bytes,
            used_bytes: 0,
        };
        let mut root = Element::new(&tag.name);
        self.read_children(&mut root, &tag.namespace, 0, &mut budget)?;
        check_is_blank(&std::mem::take(&mut root.text))?;
        Ok(root)
    }

    fn read_children(
        &mut self,
        parent: &mut Element,
        namespace: &Arc<str>,
        path_bytes: usize,
        budget: &mut Budget,
    ) -> Result<()> {
        while let Some(tag) = self.read_content(&mut parent.text)? {
            let is_foreign = tag.namespace != budget.root.namespace;
            let path_bytes =
                path_bytes + 1 + tag.name.len() + usize::from(is_foreign) * tag.namespace.len();
            let attribute_bytes: usize = tag
                .attributes
                .iter()
                .map(|attribute| {
                    NODE_OVERHEAD_BYTES
                        + attribute.namespace.len()
                        + attribute.name.len()
                        + attribute.value.len()
                })
                .sum();
            budget.add_bytes(NODE_OVERHEAD_BYTES + path_bytes + attribute_bytes)?;
            let mut child = Element {
                namespace: (tag.namespace != *namespace).then(|| tag.namespace.clone()),
                name: tag.name,
                attributes: tag.attributes,
                ..Element::default()
            };
            self.read_children(&mut child, &tag.namespace, path_bytes, budget)?;
            parent.children.push(child);
        }
        if !parent.children.is_empty() {
            check_is_blank(&std::mem::take(&mut parent.text))?;
        }
        budget.add_bytes(parent.text.trim().len())
    }

    /// Appends character data to `text` until a child starts, or until the open element ends.
    pub fn read_content(&mut self, text: &mut String) -> Result<Option<Tag>> {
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

    fn open_element(&mut self, start: &BytesStart, line: u64) -> Result<Tag> {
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
        if *self.namespace != *namespace {
            self.namespace = namespace.into();
        }
        Ok(Tag {
            line,
            namespace: self.namespace.clone(),
            name: name.into_inner().to_owned(),
            attributes: self.read_attributes(start)?,
        })
    }

    fn read_attributes(&self, start: &BytesStart) -> Result<Vec<Attribute>> {
        let mut attributes = Vec::new();
        for attribute in start.attributes() {
            let attribute = attribute.map_err(|error| anyhow!("malformed XML: {error}"))?;
            let (namespace, name) = match self.reader.resolver().resolve_attribute(attribute.key) {
                _ if attribute.key.as_namespace_binding().is_some() => continue,
                (ResolveResult::Unbound, name) => ("", name),
                (ResolveResult::Bound(namespace), name)
                    if namespace.0 != SCHEMA_INSTANCE_NAMESPACE =>
                {
                    (namespace.0, name)
                }
                _ => continue,
            };
            attributes.push(Attribute {
                namespace: namespace.to_owned(),
                name: name.into_inner().to_owned(),
                value: attribute
                    .normalized_value(XmlVersion::Explicit1_0)?
                    .into_owned(),
            });
        }
        Ok(attributes)
    }
}

struct Budget<'a> {
    root: &'a Tag,
    max_bytes: usize,
    used_bytes: usize,
}

impl Budget<'_> {
    fn add_bytes(&mut self, size_bytes: usize) -> Result<()> {
        self.used_bytes += size_bytes;
        ensure!(
            self.used_bytes <= self.max_bytes,
            "{} has more than {} bytes",
            self.root.name,
            self.max_bytes
        );
        Ok(())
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
