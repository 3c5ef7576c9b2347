<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>E1</MsgId><CreDtTm>2024-01-08T05:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><InstrId>I-1</InstrId><EndToEndId>E-1</EndToEndId><TxId>T-1</TxId></PmtId>
<IntrBkSttlmAmt Ccy="EUR">35.00</IntrBkSttlmAmt><IntrBkSttlmDt>2024-01-08</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Test Debtor</Nm></Dbtr><DbtrAcct><Id><Othr><Id>acme</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>BANKAAAAXXX</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>BANKBBBBXXX</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Test Creditor</Nm></Cdtr><CdtrAcct><Id><Othr><Id>emma</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>
</FIToFICstmrCdtTrf></Document>
