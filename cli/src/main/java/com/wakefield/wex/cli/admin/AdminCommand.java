package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.inquiry.ExportTradesCommand;
import com.wakefield.wex.cli.admin.inquiry.FindOrderCommand;
import com.wakefield.wex.cli.admin.inquiry.OrdersCommand;
import com.wakefield.wex.cli.backup.BackupCommand;
import com.wakefield.wex.cli.maintenance.AddNodeCommand;
import com.wakefield.wex.cli.maintenance.DrainCommand;
import com.wakefield.wex.cli.maintenance.HandoverCommand;
import com.wakefield.wex.cli.maintenance.InitArchiveCommand;
import com.wakefield.wex.cli.maintenance.RecoverFixShardCommand;
import com.wakefield.wex.cli.maintenance.RecoverPartitionCommand;
import com.wakefield.wex.cli.maintenance.ReplaceCommand;
import com.wakefield.wex.cli.maintenance.RestartCommand;
import com.wakefield.wex.cli.site.AddStandbyCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code wex admin}. */
@Command(
        name = "admin",
        description = "Operates a running cluster. Every command is safe to repeat.",
        subcommands = {
            MarketStatusCommand.class,
            AuditCommand.class,
            MarketCommands.PreOpen.class,
            MarketCommands.Open.class,
            CloseCommand.class,
            NextDayCommand.class,
            MarketCommands.Halt.class,
            MarketCommands.Resume.class,
            MarketCommands.KillSwitch.class,
            OrdersCommand.class,
            FindOrderCommand.class,
            CancelOrderCommand.class,
            ExportTradesCommand.class,
            BreakTradeCommand.class,
            SymbolCommands.ListSymbol.class,
            SymbolCommands.RenameSymbol.class,
            SymbolCommands.DelistSymbol.class,
            SymbolCommands.SetReferencePrice.class,
            SymbolCommands.SetCollar.class,
            SymbolCommands.SetLuldTier.class,
            MemberCommands.AddMember.class,
            MemberCommands.DisableMember.class,
            MemberCommands.EnableMember.class,
            MemberCommands.RemoveMember.class,
            MemberCommands.RotateCredential.class,
            SetLimitsCommand.class,
            OperatorCommands.AddOperator.class,
            OperatorCommands.RemoveOperator.class,
            PublishConfigCommand.class,
            HandoverCommand.class,
            DrainCommand.class,
            RestartCommand.class,
            AddNodeCommand.class,
            ReplaceCommand.class,
            InitArchiveCommand.class,
            RecoverPartitionCommand.class,
            RecoverFixShardCommand.class,
            BackupCommand.class,
            AddStandbyCommand.class,
            CommandLine.HelpCommand.class,
        })
public final class AdminCommand {}
